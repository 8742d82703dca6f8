if(NOT TARGET tandem_kafka)
    tandem_missing_tests(kafka.IsBuilt "Run make librdkafka, and build again.")
    return()
endif()

add_library(tandem_test_kafka STATIC broker.cpp test_kafka.cpp)
target_include_directories(tandem_test_kafka PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tandem_test_kafka PUBLIC tandem_kafka tandem_support)
tandem_give_strings(tandem_test_kafka KAFKA_JARS="${PROJECT_SOURCE_DIR}/downloads/kafka")

# The same code under another hash, for a deploy.
tandem_add_module(later_plant later_plant.cpp)

tandem_add_module(shops shops.cpp)
tandem_add_module(shops_with_tips shops.cpp)
target_compile_definitions(shops_with_tips PRIVATE TAKES_TIPS)
tandem_add_module(substations substations.cpp)
tandem_add_module(substations_with_notes substations.cpp)
target_compile_definitions(substations_with_notes PRIVATE HAS_NOTES)
foreach(version 1 2 3)
    tandem_add_module(bills_${version} bills.cpp)
    target_compile_definitions(bills_${version} PRIVATE VERSION=${version})
endforeach()
tandem_add_module(doors doors.cpp)
tandem_add_module(doors_with_callers doors.cpp)
target_compile_definitions(doors_with_callers PRIVATE READS_CALLER)

tandem_test(kafka tandem_control tandem_test_cluster tandem_test_kafka tandem_http_service tandem_s3_server CORES 4
            UNITS Avro.*:TransactionSizes.* TOGETHER KafkaAvro KafkaDeploys KafkaIn KafkaLog KafkaLostTail KafkaTailAtACut KafkaWrites
            KafkaWriters KafkaRefusals KafkaLateRefusals)
tandem_give_strings(kafka_test PLANT="$<TARGET_FILE:plant>" LATER_PLANT="$<TARGET_FILE:later_plant>")
tandem_give_strings(kafka_test DOORS="$<TARGET_FILE:doors>" DOORS_WITH_CALLERS="$<TARGET_FILE:doors_with_callers>")
tandem_give_strings(kafka_test SHOPS="$<TARGET_FILE:shops>" SHOPS_WITH_TIPS="$<TARGET_FILE:shops_with_tips>")
tandem_give_strings(kafka_test SUBSTATIONS="$<TARGET_FILE:substations>" SOURCES="${CMAKE_CURRENT_SOURCE_DIR}"
                    SUBSTATIONS_WITH_NOTES="$<TARGET_FILE:substations_with_notes>" JARS="${PROJECT_SOURCE_DIR}/downloads/kafka")
tandem_give_strings(kafka_test BILLS_1="$<TARGET_FILE:bills_1>" BILLS_2="$<TARGET_FILE:bills_2>"
                    BILLS_3="$<TARGET_FILE:bills_3>")
add_dependencies(kafka_test substations substations_with_notes bills_1 bills_2 bills_3)
add_dependencies(kafka_test product later_plant shops shops_with_tips doors doors_with_callers)

add_executable(kafka_benchmark EXCLUDE_FROM_ALL benchmark.cpp)
target_link_libraries(kafka_benchmark PRIVATE tandem_http_service tandem_test_cluster tandem_test_kafka)
tandem_give_strings(kafka_benchmark PLANT="$<TARGET_FILE:plant>")
add_dependencies(kafka_benchmark plant)
