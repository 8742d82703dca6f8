#include "host/host_log.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "base/os/log_relay.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds wait_for_last_words{1};

os::LogRelay& relay() {
    static auto* const lasting = new os::LogRelay(STDOUT_FILENO);
    return *lasting;
}

class RelaySink : public spdlog::sinks::base_sink<std::mutex> {
    void sink_it_(const spdlog::details::log_msg& message) override {
        spdlog::memory_buf_t line;
        formatter_->format(message, line);
        relay().add({line.data(), line.size()});
    }
    void flush_() override { relay().drain(wait_for_last_words); }
};

}  // namespace

HostLog::HostLog() {
    relay();
    spdlog::default_logger()->sinks() = {std::make_shared<RelaySink>()};
    spdlog::flush_on(spdlog::level::critical);
}

HostLog::~HostLog() {
    spdlog::default_logger()->flush();
}

}  // namespace tandem
