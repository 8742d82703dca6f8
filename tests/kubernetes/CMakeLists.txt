tandem_test(kubernetes tandem_cli tandem_test_cluster UNITS BoxChoices.*:Manifests.*:RestartSafety.*)
add_dependencies(kubernetes_test tandem grid tally)
tandem_give_strings(kubernetes_test TALLY_MODULE="$<TARGET_FILE:tally>")

# `make soak` plays the other stories.
if(NOT TANDEM_SANITIZE)
    foreach(story life no_guesses)
        add_test(NAME kubernetes.${story} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/play --build ${PROJECT_BINARY_DIR} ${story})
        set_tests_properties(kubernetes.${story} PROPERTIES ${TANDEM_CLUSTER_TEST} PROCESSORS 4 SKIP_RETURN_CODE 77)
    endforeach()
endif()
