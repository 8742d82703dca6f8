add_library(tandem_http_service STATIC http_service.cpp)
target_include_directories(tandem_http_service PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tandem_http_service PUBLIC tandem_config tandem_os OpenSSL::SSL Boost::json)

tandem_add_module(payers payers.cpp)
tandem_add_module(payers_with_fees payers.cpp)
target_compile_definitions(payers_with_fees PRIVATE WITH_FEES)
tandem_add_module(payers_without_market payers.cpp)
target_compile_definitions(payers_without_market PRIVATE WITHOUT_MARKET)

tandem_test(services tandem_test_kit tandem_test_cluster tandem_http_service tandem_gateway tandem_storage
            UNITS ServiceAnswers.*:ServiceAsks.*:ServiceDeclarations.*)
tandem_give_strings(services_test PAYERS="$<TARGET_FILE:payers>" PAYERS_WITH_FEES="$<TARGET_FILE:payers_with_fees>")
tandem_give_strings(services_test PAYERS_WITHOUT_MARKET="$<TARGET_FILE:payers_without_market>")
add_dependencies(services_test payers payers_with_fees payers_without_market)

add_executable(services_benchmark EXCLUDE_FROM_ALL benchmark.cpp)
target_link_libraries(services_benchmark PRIVATE tandem_test_cluster tandem_http_service)
tandem_give_strings(services_benchmark PAYERS="$<TARGET_FILE:payers>")
add_dependencies(services_benchmark payers)
