tandem_add_module(customers customers.cpp)

tandem_test(erasing tandem_control tandem_storage tandem_test_cluster)
add_dependencies(erasing_test customers)
tandem_give_strings(erasing_test CUSTOMERS="$<TARGET_FILE:customers>")
