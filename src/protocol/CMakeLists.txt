tandem_library(protocol tandem_base lz4)
