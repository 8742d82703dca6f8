tandem_library(gateway tandem_client tandem_cluster tandem_config tandem_control tandem_dispatch tandem_schema tandem_sql Boost::json Boost::url OpenSSL::SSL
               spdlog::spdlog)
# Only libcurl's headers are needed here: see outside/curl_library.hpp.
find_package(CURL 7.87 REQUIRED)
target_include_directories(tandem_gateway SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
target_link_libraries(tandem_gateway PRIVATE tandem_dashboard ${CMAKE_DL_LIBS})

find_package(PkgConfig REQUIRED)
pkg_check_modules(JOSE REQUIRED IMPORTED_TARGET GLOBAL jose)
target_link_libraries(tandem_gateway PRIVATE PkgConfig::JOSE)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi/routes.json)
file(READ openapi/routes.json routes)
configure_file(openapi/routes_text.cpp.in openapi_routes.cpp @ONLY)
target_sources(tandem_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/openapi_routes.cpp)
