tandem_library(gateway tandem_client tandem_cluster tandem_config tandem_control tandem_dispatch tandem_schema Boost::json Boost::url OpenSSL::SSL
               spdlog::spdlog)
# Only libcurl's headers are needed here: see outside/curl_library.hpp.
find_package(CURL 7.87 REQUIRED)
target_include_directories(tandem_gateway SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
target_link_libraries(tandem_gateway PRIVATE tandem_dashboard ${CMAKE_DL_LIBS})
