tandem_library(cluster tandem_base zstd)
