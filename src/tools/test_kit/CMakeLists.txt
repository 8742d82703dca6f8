tandem_library(test_kit tandem_sim)
