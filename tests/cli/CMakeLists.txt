tandem_test(cli tandem_cli tandem_support)
add_dependencies(cli_test tandem)
