tandem_add_module(ledger ledger.cpp)

# The saved folders hold a module built for x86-64.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    tandem_test(formats tandem_control tandem_replication tandem_runtime tandem_storage tandem_test_cluster)
    tandem_give_strings(formats_test SAVED_FOLDERS="${CMAKE_CURRENT_SOURCE_DIR}")
endif()
