tandem_add_module(wrecker wrecker.cpp)

tandem_test(node tandem_node tandem_os TIMED Node.SixEndlessLoops*)
add_dependencies(node_test tandem wrecker)
tandem_give_strings(node_test TANDEM_PROGRAM="$<TARGET_FILE:tandem>" WRECKER="$<TARGET_FILE:wrecker>")
