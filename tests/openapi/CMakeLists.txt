tandem_add_module(kinds kinds.cpp)
tandem_test(openapi tandem_gateway tandem_test_cluster UNITS Routes.*)
add_dependencies(openapi_test kinds)
tandem_give_strings(openapi_test KINDS="$<TARGET_FILE:kinds>")
