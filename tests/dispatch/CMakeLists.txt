tandem_test(dispatch tandem_dispatch)
