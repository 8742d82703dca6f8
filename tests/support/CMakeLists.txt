tandem_library(support tandem_launch tandem_rest GTest::gtest)
target_include_directories(tandem_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)

# Whoever links this gets the real program built first.
add_library(tandem_test_cluster INTERFACE)
target_link_libraries(tandem_test_cluster INTERFACE tandem_support)
add_dependencies(tandem_test_cluster tandem)
add_subdirectory(openid)
