tandem_library(net tandem_config tandem_os OpenSSL::SSL spdlog::spdlog)
# At -O1, GCC 12 mistakes the allocator of Asio's coroutine frames for a mismatched pair.
target_compile_options(tandem_net PRIVATE -Wno-mismatched-new-delete)
