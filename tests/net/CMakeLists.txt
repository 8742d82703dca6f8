tandem_test(net tandem_net tandem_config)
