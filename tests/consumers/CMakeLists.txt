tandem_test(consumers tandem_client tandem_test_cluster)

tandem_add_module(talkers talkers.cpp)
tandem_give_strings(consumers_test TALKERS="$<TARGET_FILE:talkers>")
add_dependencies(consumers_test talkers)
