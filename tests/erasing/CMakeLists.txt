tandem_add_module(customers customers.cpp)

tandem_test(erasing tandem_storage tandem_test_cluster)
add_dependencies(erasing_test customers)
target_compile_definitions(erasing_test PRIVATE CUSTOMERS="$<TARGET_FILE:customers>")
