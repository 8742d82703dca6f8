tandem_library(module tandem_os tandem_schema elf dw Zydis ${CMAKE_DL_LIBS})

add_executable(tandem_check_module main.cpp)
add_executable(Tandem::check_module ALIAS tandem_check_module)
target_link_libraries(tandem_check_module PRIVATE tandem_module)
set_target_properties(tandem_check_module PROPERTIES OUTPUT_NAME tandem-check-module)

add_library(tandem_sdk INTERFACE)
add_library(Tandem::sdk ALIAS tandem_sdk)
target_include_directories(tandem_sdk INTERFACE ${PROJECT_SOURCE_DIR}/include)

include(${PROJECT_SOURCE_DIR}/cmake/FixedMath.cmake)
include(${PROJECT_SOURCE_DIR}/cmake/TandemModule.cmake)
# Last of all, when every library that it exports has been defined.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL include ${PROJECT_SOURCE_DIR}/cmake/Package.cmake)
