tandem_test(host tandem_host tandem_support)
