tandem_add_module(kinds kinds.cpp)
tandem_test(openapi tandem_gateway tandem_test_cluster UNITS Routes.*)
add_dependencies(openapi_test kinds)
tandem_give_strings(openapi_test KINDS="$<TARGET_FILE:kinds>")
# Under sanitizers, GCC 12 wrongly finds an uninitialized member inside <regex>.
target_compile_options(openapi_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
