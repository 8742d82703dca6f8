tandem_test(disks tandem_storage tandem_test_cluster)
add_dependencies(disks_test tally)
target_compile_definitions(disks_test PRIVATE TALLY_MODULE="$<TARGET_FILE:tally>")
