tandem_test(host tandem_pipe tandem_support)
