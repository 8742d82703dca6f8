tandem_library(os tandem_base)
