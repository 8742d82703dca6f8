tandem_test(test_kit tandem_test_kit)
include(manual.cmake)
