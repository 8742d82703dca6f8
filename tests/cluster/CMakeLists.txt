tandem_add_module(tally tally.cpp)
tandem_add_module(tally_doubling tally.cpp)
target_compile_definitions(tally_doubling PRIVATE TALLY_DOUBLES)

tandem_test(commands tandem_control tandem_test_cluster)
add_dependencies(commands_test tally tally_doubling)
tandem_give_strings(commands_test TALLY_MODULE="$<TARGET_FILE:tally>"
                                  DOUBLING_MODULE="$<TARGET_FILE:tally_doubling>"
                                  ALERT_RULES="${PROJECT_SOURCE_DIR}/packaging/alerts.yml")
