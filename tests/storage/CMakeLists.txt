add_library(bad_sector OBJECT bad_sector.cpp)
target_include_directories(bad_sector PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bad_sector PUBLIC tandem_os)

tandem_test(storage tandem_storage bad_sector)
