tandem_test(control tandem_client tandem_control tandem_gateway tandem_http_service tandem_test_cluster
            UNITS BoxSearchTest.*:DepartureTest.*:ExpulsionTest.*:LedgerFile.*:MapJournalTest.*:StatusTest.*:StatusRoundsTest.*:LoadMeterTest.*)
tandem_shim(silent_names)
add_dependencies(control_test tally tally_doubling silent_names)
tandem_give_strings(control_test TALLY_MODULE="$<TARGET_FILE:tally>"
                                 DOUBLING_MODULE="$<TARGET_FILE:tally_doubling>"
                                 SILENT_NAMES="$<TARGET_FILE:silent_names>")
