tandem_add_module(meddler meddler.cpp)

tandem_test(isolation tandem_test_cluster ALONE Memory.*)
add_dependencies(isolation_test meddler capturing_module)
target_compile_definitions(isolation_test PRIVATE MEDDLER_MODULE="$<TARGET_FILE:meddler>"
                                                  CAPTURING_MODULE="$<TARGET_FILE:capturing_module>")
