tandem_test(backup tandem_control tandem_test_cluster tandem_client CORES 3)

tandem_add_module(bank bank.cpp)
tandem_add_module(dues dues.cpp)
tandem_give_strings(backup_test BANK="$<TARGET_FILE:bank>" OTHER_MODULE="$<TARGET_FILE:switchgear1>"
                                PLODDER="$<TARGET_FILE:plodder>" DUES="$<TARGET_FILE:dues>")
add_dependencies(backup_test bank dues plodder switchgear1)
