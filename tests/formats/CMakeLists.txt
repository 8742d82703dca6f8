tandem_add_module(ledger ledger.cpp)

# The saved folders hold a module built for x86-64.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    # Those of earlier releases pass through the previous one, which tests/upgrade builds from the project's history.
    set(has_history false)
    if(EXISTS ${PROJECT_SOURCE_DIR}/.git)
        set(has_history true)
        list(APPEND TANDEM_CLUSTER_TEST FIXTURES_REQUIRED previous)
    endif()
    tandem_test(formats tandem_control tandem_replication tandem_runtime tandem_storage tandem_test_cluster zstd)
    target_compile_definitions(formats_test PRIVATE HAS_GIT_HISTORY=${has_history})
    tandem_give_strings(formats_test SAVED_FOLDERS="${CMAKE_CURRENT_SOURCE_DIR}")
endif()
