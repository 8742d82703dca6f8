tandem_test(kubernetes tandem_cli tandem_test_cluster UNITS Manifests.*:RestartSafety.*)
add_dependencies(kubernetes_test tandem grid tally)
tandem_give_strings(kubernetes_test TALLY_MODULE="$<TARGET_FILE:tally>")

# `make soak` plays the other stories.
if(NOT TANDEM_SANITIZE)
    add_test(NAME kubernetes.life COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/play --build ${PROJECT_BINARY_DIR} life)
    set_tests_properties(kubernetes.life PROPERTIES ${TANDEM_CLUSTER_TEST} PROCESSORS 4 SKIP_RETURN_CODE 77)
endif()
