find_package(CLI11 REQUIRED)
tandem_library(bench tandem_client tandem_launch)
target_link_libraries(tandem_bench PRIVATE CLI11::CLI11)
target_include_directories(tandem_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(tandem-bench main.cpp)
target_link_libraries(tandem-bench PRIVATE tandem_bench)
install(TARGETS tandem-bench)

tandem_add_module(relay relay/relay.cpp)
target_include_directories(relay PRIVATE ${PROJECT_SOURCE_DIR})
set_target_properties(relay PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/tandem)
install(TARGETS relay LIBRARY DESTINATION lib/tandem)
add_dependencies(tandem_bench grid relay)
