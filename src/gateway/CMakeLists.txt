tandem_library(gateway tandem_client tandem_cluster tandem_config tandem_control tandem_dispatch tandem_schema Boost::json Boost::url OpenSSL::SSL
               spdlog::spdlog)
target_link_libraries(tandem_gateway PRIVATE tandem_dashboard)
