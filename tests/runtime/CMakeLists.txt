add_library(runtime_rig STATIC rig.cpp workers.cpp)
target_include_directories(runtime_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(runtime_rig PUBLIC tandem_runtime)

tandem_test(runtime runtime_rig tandem_cluster tandem_dispatch)

find_package(benchmark REQUIRED)
add_executable(runtime_benchmark benchmark.cpp grid_benchmark.cpp pauses_benchmark.cpp split_benchmark.cpp)
target_link_libraries(runtime_benchmark PRIVATE runtime_rig tandem_pipe benchmark::benchmark_main)
target_compile_definitions(runtime_benchmark PRIVATE GRID_MODULE="$<TARGET_FILE:grid>")
add_dependencies(runtime_benchmark grid)

# It has a real node's allocator.
add_executable(national_benchmark national_benchmark.cpp)
target_link_libraries(national_benchmark PRIVATE tandem_node tandem_sql)
target_compile_definitions(national_benchmark PRIVATE NATIONAL_MODULE="$<TARGET_FILE:national>")
add_dependencies(national_benchmark national)

tandem_only_plain(runtime_benchmark national_benchmark)
