add_library(runtime_rig STATIC rig.cpp workers.cpp)
target_include_directories(runtime_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(runtime_rig PUBLIC tandem_runtime)

tandem_test(runtime runtime_rig)

find_package(benchmark REQUIRED)
add_executable(runtime_benchmark benchmark.cpp grid_benchmark.cpp pauses_benchmark.cpp split_benchmark.cpp)
target_link_libraries(runtime_benchmark PRIVATE runtime_rig tandem_pipe benchmark::benchmark_main)
target_compile_definitions(runtime_benchmark PRIVATE GRID_MODULE="$<TARGET_FILE:grid>")
add_dependencies(runtime_benchmark grid)
