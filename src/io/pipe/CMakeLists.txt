tandem_library(pipe tandem_os tandem_protocol)
