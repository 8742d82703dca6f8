# A program of its own, so that hosts and nodes do not load librdkafka.
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET GLOBAL rdkafka>=2.0)
tandem_library(kafka tandem_client tandem_rest tandem_schema PkgConfig::rdkafka)

add_executable(tandem-bridge main.cpp)
target_link_libraries(tandem-bridge PRIVATE tandem_kafka CLI11::CLI11)
# librdkafka allocates each record and each of its headers, and frees them in bursts, which the C library's allocator
# does badly (journal/kafka.md). The sanitizers bring their own.
if(NOT TANDEM_SANITIZE)
    target_link_libraries(tandem-bridge PRIVATE mimalloc)
endif()
install(TARGETS tandem-bridge)
