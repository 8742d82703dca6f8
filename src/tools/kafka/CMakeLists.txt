# A program of its own, so that hosts and nodes do not load librdkafka.
find_package(CLI11 REQUIRED)
include(${PROJECT_SOURCE_DIR}/cmake/Librdkafka.cmake)
if(NOT TARGET rdkafka)
    message(WARNING "The bridges to Kafka are left out. `make librdkafka all` adds them.")
    return()
endif()
tandem_library(kafka tandem_client tandem_rest tandem_schema rdkafka avro CURL::libcurl)

add_executable(tandem-bridge main.cpp)
target_link_libraries(tandem-bridge PRIVATE tandem_kafka CLI11::CLI11)
# librdkafka allocates each record and each of its headers, and frees them in bursts, which the C library's allocator
# does badly (journal/kafka.md). The sanitizers bring their own.
if(NOT TANDEM_SANITIZE)
    target_link_libraries(tandem-bridge PRIVATE mimalloc)
endif()
add_dependencies(tandem tandem-bridge)
install(TARGETS tandem-bridge)
