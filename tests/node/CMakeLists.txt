tandem_add_module(wrecker wrecker.cpp)

tandem_test(node tandem_node tandem_os)
add_dependencies(node_test tandem wrecker)
target_compile_definitions(node_test PRIVATE TANDEM_PROGRAM="$<TARGET_FILE:tandem>" WRECKER="$<TARGET_FILE:wrecker>")
