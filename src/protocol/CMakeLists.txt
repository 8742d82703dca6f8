tandem_library(protocol tandem_base)
