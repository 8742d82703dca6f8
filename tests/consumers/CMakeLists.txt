tandem_test(consumers tandem_client tandem_test_cluster)

tandem_add_module(talkers talkers.cpp)
tandem_add_module(louder_talkers talkers.cpp)
target_compile_definitions(louder_talkers PRIVATE LOUDER)
tandem_give_strings(consumers_test TALKERS="$<TARGET_FILE:talkers>" LOUDER_TALKERS="$<TARGET_FILE:louder_talkers>")
add_dependencies(consumers_test talkers louder_talkers)
