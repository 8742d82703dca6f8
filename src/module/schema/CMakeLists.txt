tandem_library(schema tandem_base)
