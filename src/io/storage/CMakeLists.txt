tandem_library(storage tandem_os tandem_protocol spdlog::spdlog lz4)
