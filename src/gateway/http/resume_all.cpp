// Resumes every process that is parked. Each shard is gone through by name, a page at a time, so a process that parks
// again is not tried twice.
#include <fmt/format.h>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::uint32_t page_size = 100;

class Resumer final : public Caller, public std::enable_shared_from_this<Resumer> {
public:
    Resumer(Calls& calls, Reply reply, std::string prefix, bool skip, ProducerId once)
        : calls_(calls), reply_(std::move(reply)), prefix_(std::move(prefix)), skip_(skip), once_(once) {}

    void start() {
        for (const ShardId shard : every_shard(calls_)) list(shard, "");
    }

    void on_answer(std::uint64_t shard, const answer::Any& answer) override {
        if (const auto* page = std::get_if<answer::Processes>(&answer)) resume(static_cast<ShardId>(shard), *page);
        if (std::holds_alternative<answer::Done>(answer)) ++resumed_;
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) {
            ++refused_;
            refusal_ = refused->detail;
        }
        end_call();
    }

    void on_failure(std::uint64_t /*shard*/, Failure /*failure*/) override {
        failed_ = true;
        end_call();
    }

private:
    void call(ShardId shard, const request::Any& request) {
        ++waiting_;
        calls_.call(shard, request, shared_from_this(), shard);
    }

    void list(ShardId shard, ByteView after) {
        call(shard, request::List{prefix_, true, ProcessOrder::name, after, page_size});
    }

    void resume(ShardId shard, const answer::Processes& page) {
        for (const ProcessSummary& process : page.processes) call(shard, request::Resume{process.name, skip_, once_});
        if (page.processes.size() == page_size) list(shard, page.processes.back().name);
    }

    void end_call() {
        if (--waiting_ > 0) return;
        if (failed_) return reply_.failure(Failure::unknown);
        reply_.json(fmt::format(R"({{"status":"resumed","resumed":{},"refused":{},"detail":{}}})", resumed_, refused_,
                                refused_ == 0 ? "null" : json_string(refusal_)));
    }

    Calls& calls_;
    Reply reply_;
    std::string prefix_;
    bool skip_;
    ProducerId once_;
    std::size_t waiting_ = 0;
    std::size_t resumed_ = 0;
    std::size_t refused_ = 0;
    std::string refusal_;  // The latest.
    bool failed_ = false;
};

}  // namespace

void resume_all(Exchange& exchange) {
    std::string prefix = exchange.prefix();
    bool skip = false;
    read_json_fields(exchange.body, {{"skip", &skip, false}});
    std::make_shared<Resumer>(exchange.services.calls(), exchange.reply, std::move(prefix), skip, once_for(exchange))
        ->start();
}

}  // namespace tandem::gateway
