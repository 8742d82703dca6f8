# A user's project cannot link libraries that were built with sanitizers.
if(NOT TANDEM_SANITIZE)
    tandem_test(walkthrough tandem_test_cluster CORES 3)
    add_dependencies(walkthrough_test product)
    tandem_give_strings(walkthrough_test DOCS="${PROJECT_SOURCE_DIR}/docs")
endif()
