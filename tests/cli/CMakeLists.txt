tandem_test(cli tandem_cli tandem_test_cluster UNITS Arguments.*:BackupFolder.*:Events.*:Terminal.*)
add_dependencies(cli_test tandem grid)
target_compile_definitions(cli_test PRIVATE GRID_MODULE="$<TARGET_FILE:grid>")
