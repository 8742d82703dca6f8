tandem_add_module(hoarder hoarder.cpp)

tandem_test(disks tandem_storage tandem_test_cluster)
add_dependencies(disks_test hoarder)
target_compile_definitions(disks_test PRIVATE HOARDER_MODULE="$<TARGET_FILE:hoarder>")
