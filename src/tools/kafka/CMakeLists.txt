# A program of its own, so that hosts and nodes do not load librdkafka.
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET GLOBAL rdkafka>=2.0)
tandem_library(kafka tandem_client tandem_rest tandem_schema PkgConfig::rdkafka)

add_executable(tandem-bridge main.cpp)
target_link_libraries(tandem-bridge PRIVATE tandem_kafka CLI11::CLI11)
install(TARGETS tandem-bridge)
