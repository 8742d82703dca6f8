tandem_library(pipe tandem_os)
