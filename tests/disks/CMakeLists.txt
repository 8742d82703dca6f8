tandem_add_module(hoarder hoarder.cpp)
tandem_shim(large_sectors)

tandem_test(disks tandem_control tandem_test_cluster bad_sector)
add_dependencies(disks_test hoarder large_sectors)
tandem_give_strings(disks_test HOARDER_MODULE="$<TARGET_FILE:hoarder>"
                               LARGE_SECTORS="$<TARGET_FILE:large_sectors>")
