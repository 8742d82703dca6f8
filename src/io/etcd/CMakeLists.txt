tandem_library(etcd tandem_cluster tandem_config tandem_net tandem_os Boost::json OpenSSL::SSL spdlog::spdlog)
