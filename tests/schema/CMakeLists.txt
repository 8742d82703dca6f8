tandem_test(schema tandem_schema Boost::json)
