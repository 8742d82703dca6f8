tandem_test(client tandem_client tandem_test_cluster
            UNITS TwoBoxes.*:Patience.*:Connection.*:Catalogue.*:Inputs.*:Socket.*:ClientFailures.*)
target_include_directories(client_test PRIVATE ${PROJECT_SOURCE_DIR})
tandem_give_strings(client_test GRID_MODULE="$<TARGET_FILE:grid>")
add_dependencies(client_test grid)

add_executable(client_benchmark EXCLUDE_FROM_ALL benchmark.cpp)
target_link_libraries(client_benchmark PRIVATE tandem_client)
