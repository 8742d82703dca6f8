tandem_test(control tandem_control)
