# The test rolls from the commit that the file `previous` names. The plain and the sanitized tests share one build of it.
# Without the project's history, the test restarts the boxes with the program that they had.
set(previous ${CMAKE_CURRENT_SOURCE_DIR}/previous)
if(EXISTS ${previous} AND EXISTS ${PROJECT_SOURCE_DIR}/.git)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${previous})
    file(STRINGS ${previous} commit LIMIT_COUNT 1)
    set(folder ${PROJECT_SOURCE_DIR}/build-previous/${commit})
    add_test(NAME upgrade.BuildPrevious WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
             COMMAND sh -c "./build-previous && ./build-previous --only-program")
    set_tests_properties(upgrade.BuildPrevious PROPERTIES FIXTURES_SETUP previous LABELS cluster RUN_SERIAL ON TIMEOUT 7200)
    list(APPEND TANDEM_CLUSTER_TEST FIXTURES_REQUIRED previous)
    set(definitions PREVIOUS_PROGRAM="${folder}/tandem" PREVIOUS_BANK="${folder}/bank.so")
else()
    set(folder ${CMAKE_CURRENT_BINARY_DIR})
    set(definitions PREVIOUS_PROGRAM="$<TARGET_FILE:tandem>" PREVIOUS_BANK="$<TARGET_FILE:bank>")
endif()

include(gamblers.cmake)
tandem_test(upgrade tandem_control tandem_storage tandem_test_cluster ALONE Lifetime.*)
tandem_give_strings(upgrade_test ${definitions} OTHER_MODULE="$<TARGET_FILE:switchgear1>"
                    PREVIOUS_GAMBLERS1="${folder}/gamblers1.so" PREVIOUS_GAMBLERS2="${folder}/gamblers2.so")
add_dependencies(upgrade_test bank switchgear1 gamblers1 gamblers2)
