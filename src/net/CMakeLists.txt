tandem_library(net tandem_os OpenSSL::SSL spdlog::spdlog)
