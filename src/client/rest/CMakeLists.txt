tandem_library(rest tandem_config Boost::json Boost::url OpenSSL::SSL)
