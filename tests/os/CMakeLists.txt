tandem_test(os tandem_os)
