find_package(tomlplusplus REQUIRED)
tandem_library(config tandem_cluster tandem_os Boost::json OpenSSL::Crypto)
target_link_libraries(tandem_config PRIVATE tomlplusplus::tomlplusplus)
