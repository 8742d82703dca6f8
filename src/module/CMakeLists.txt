add_library(tandem_sdk INTERFACE)
add_library(Tandem::sdk ALIAS tandem_sdk)
target_include_directories(tandem_sdk INTERFACE ${PROJECT_SOURCE_DIR}/include)
include(${PROJECT_SOURCE_DIR}/cmake/TandemModule.cmake)
