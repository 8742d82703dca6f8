cmake_minimum_required(VERSION 3.25)
project(Tandem VERSION 0.6.0 LANGUAGES CXX)

include(cmake/Toolchain.cmake)
include(cmake/Unity.cmake)
include(cmake/Components.cmake)

# Every folder with a CMakeLists.txt is a component. Each names the components that it depends on.
tandem_add_folders(src/* src/*/* examples/* bench packaging)
tandem_product()
add_custom_target(layers ALL ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR}/src -P ${PROJECT_SOURCE_DIR}/cmake/Layers.cmake)
add_dependencies(product layers)
if(TANDEM_TESTS)
    enable_testing()
    find_package(GTest REQUIRED)
    include(GoogleTest)
    tandem_add_folders(tests/*)
endif()
