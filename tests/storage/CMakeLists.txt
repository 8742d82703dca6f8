tandem_test(storage tandem_storage)
