tandem_test(control tandem_control tandem_test_cluster
            UNITS BoxSearchTest.*:DepartureTest.*:MapJournalTest.*:StatusTest.*)
add_dependencies(control_test tally tally_doubling)
target_compile_definitions(control_test PRIVATE TALLY_MODULE="$<TARGET_FILE:tally>"
                                                DOUBLING_MODULE="$<TARGET_FILE:tally_doubling>")
