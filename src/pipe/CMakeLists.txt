tandem_library(pipe tandem_base)
