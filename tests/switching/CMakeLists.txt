tandem_add_static_module(tested_switching ${PROJECT_SOURCE_DIR}/examples/switching/switching.cpp)
tandem_test(switching tandem_test_kit tested_switching)
target_include_directories(switching_test PRIVATE ${PROJECT_SOURCE_DIR}/examples)
