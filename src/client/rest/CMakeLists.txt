tandem_library(rest tandem_client Boost::json)
