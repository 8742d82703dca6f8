tandem_add_module(meddler meddler.cpp)
add_library(failed_look_up MODULE failed_look_up.cpp)
# After a tail call, dlsym would take the loader for its caller, and crash in any program.
target_compile_options(failed_look_up PRIVATE -fno-sanitize=all -fno-optimize-sibling-calls)
target_link_options(failed_look_up PRIVATE -fno-sanitize=all)

tandem_test(isolation tandem_test_cluster CORES 4 HEAVY Memory.*)
add_dependencies(isolation_test meddler capturing_module failed_look_up)
tandem_give_strings(isolation_test MEDDLER_MODULE="$<TARGET_FILE:meddler>"
                                   CAPTURING_MODULE="$<TARGET_FILE:capturing_module>"
                                   FAILED_LOOK_UP="$<TARGET_FILE:failed_look_up>")
