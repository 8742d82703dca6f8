tandem_library(gateway tandem_cluster tandem_config tandem_control tandem_dispatch tandem_schema Boost::json Boost::url OpenSSL::SSL
               spdlog::spdlog)

file(GLOB dashboard CONFIGURE_DEPENDS dashboard/*)
set(embedded ${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cpp)
add_custom_command(
    OUTPUT ${embedded}
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${CMAKE_CURRENT_SOURCE_DIR}/dashboard -DOUTPUT=${embedded} -P
            ${CMAKE_CURRENT_SOURCE_DIR}/embed_files.cmake
    DEPENDS ${dashboard} embed_files.cmake)
target_sources(tandem_gateway PRIVATE ${embedded})
