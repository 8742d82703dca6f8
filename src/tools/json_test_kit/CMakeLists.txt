# The simulated cluster behind "tandem/testing".
tandem_library(json_test_kit tandem_test_kit Boost::json)
if(TARGET typescript)
    add_executable(tandem_test_cluster_program main.cpp)
    target_link_libraries(tandem_test_cluster_program PRIVATE tandem_json_test_kit)
    set_target_properties(tandem_test_cluster_program PROPERTIES OUTPUT_NAME test-cluster
                          RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tandem/typescript)
    add_dependencies(typescript tandem_test_cluster_program)
endif()
