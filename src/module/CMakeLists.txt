tandem_library(module tandem_schema elf dw Zydis ${CMAKE_DL_LIBS})

add_executable(tandem_check_module main.cpp)
add_executable(Tandem::check_module ALIAS tandem_check_module)
target_link_libraries(tandem_check_module PRIVATE tandem_module)
set_target_properties(tandem_check_module PROPERTIES OUTPUT_NAME tandem-check-module)

add_library(tandem_sdk INTERFACE)
add_library(Tandem::sdk ALIAS tandem_sdk)
target_include_directories(tandem_sdk INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                $<INSTALL_INTERFACE:include>)
target_compile_features(tandem_sdk INTERFACE cxx_std_20)

include(${PROJECT_SOURCE_DIR}/cmake/FixedMath.cmake)
include(${PROJECT_SOURCE_DIR}/cmake/TandemModule.cmake)
