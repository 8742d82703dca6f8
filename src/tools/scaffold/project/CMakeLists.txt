cmake_minimum_required(VERSION 3.25)
project(@NAME@ LANGUAGES CXX)

find_package(Tandem REQUIRED HINTS [=[@PREFIX@]=])
find_package(GTest REQUIRED)

# The file that a cluster runs: build/@NAME@.so
tandem_add_module(module module.cpp)
set_target_properties(module PROPERTIES OUTPUT_NAME @NAME@)

# The same code, in a simulated cluster.
tandem_add_static_module(tested_module module.cpp)
add_executable(counter_test counter_test.cpp)
target_link_libraries(counter_test PRIVATE tested_module Tandem::test_kit GTest::gtest_main)

enable_testing()
add_test(NAME counter_test COMMAND counter_test)
