tandem_test(host tandem_base)
