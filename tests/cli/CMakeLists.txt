tandem_test(cli tandem_cli tandem_test_cluster UNITS Arguments.*:BackupFolder.*:Events.*:OldData.*:Terminal.*:Versions.*)
add_dependencies(cli_test tandem grid)
tandem_give_strings(cli_test GRID_MODULE="$<TARGET_FILE:grid>")
