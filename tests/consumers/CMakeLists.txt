tandem_test(consumers tandem_client tandem_test_cluster)

tandem_add_module(talkers talkers.cpp)
target_compile_definitions(consumers_test PRIVATE TALKERS="$<TARGET_FILE:talkers>")
add_dependencies(consumers_test talkers)
