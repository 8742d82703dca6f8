tandem_add_module(plodder plodder.cpp)

tandem_test(history tandem_control tandem_test_cluster UNITS HistorianTest.*:HistoryFile.*)
add_dependencies(history_test plodder)
tandem_give_strings(history_test PLODDER_MODULE="$<TARGET_FILE:plodder>")
