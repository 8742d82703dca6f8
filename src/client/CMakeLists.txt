tandem_library(client tandem_config tandem_os tandem_rest tandem_schema Boost::url OpenSSL::SSL)
