# A module small enough for its tables to be worth mutating.
add_library(fuzz_sample_module MODULE sample_module.cpp)
target_compile_options(fuzz_sample_module PRIVATE -g2 -fno-sanitize=all)
target_link_options(fuzz_sample_module PRIVATE -fno-sanitize=all LINKER:-z,noseparate-code)

add_library(fuzz_targets STATIC field_targets.cpp frame_targets.cpp handler_targets.cpp node_targets.cpp
                                series_targets.cpp stored_targets.cpp text_targets.cpp)
target_link_libraries(fuzz_targets PUBLIC runtime_rig tandem_cli tandem_gateway tandem_replication tandem_rest tandem_storage
                                          GTest::gtest)
tandem_give_strings(fuzz_targets SAMPLE_MODULE="$<TARGET_FILE:fuzz_sample_module>")
add_dependencies(fuzz_targets fuzz_sample_module)

tandem_test(fuzz fuzz_targets)

# Only `run` builds this, because it needs Clang.
add_executable(tandem-fuzz EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(tandem-fuzz PRIVATE fuzz_targets)
target_link_options(tandem-fuzz PRIVATE -fsanitize=fuzzer)
