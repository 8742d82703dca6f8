tandem_add_module(plodder plodder.cpp)

tandem_test(history tandem_control tandem_test_cluster UNITS HistorianTest.*:HistoryFile.*)
add_dependencies(history_test plodder)
target_compile_definitions(history_test PRIVATE PLODDER_MODULE="$<TARGET_FILE:plodder>")
