// Resumes every process that is parked. Each shard is gone through by name, a page at a time, so a process that parks
// again is not tried twice. The first page is read under a fence, and whatever has parked after the fence is left
// alone, since the client may have gone by then.
#include <fmt/format.h>

#include <map>

#include "gateway/dispatch/commands.hpp"
#include "gateway/http/resumption.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::uint32_t page_size = 100;
constexpr wire::Fixed64 every_subject{};  // Its version is the count of all the commands of a shard.

class Resumer final : public Caller, public std::enable_shared_from_this<Resumer> {
public:
    explicit Resumer(const Exchange& exchange)
        : calls_(exchange.services.calls()),
          reply_(exchange.reply),
          prefix_(exchange.prefix()),
          resumption_(exchange),
          is_bare_(is_bare(exchange)) {}

    void start() {
        const auto self = shared_from_this();
        // A late choice must not follow a command on any one process. A plain resume harms nothing, and a steady run of
        // other commands must not keep it out.
        const wire::Fixed64 subject = resumption_.is_a_choice() ? every_subject : wire::Fixed64{hash64("resume all")};
        ++waiting_;
        command_shards(
            calls_,
            {.request = page_after(""),
             .subject = subject,
             .consent = reply_.consent(),
             .on_given = [self](ShardId shard, const Fence& fence) { self->fenced_at_[shard] = fence.time; }},
            std::bind_front(&Resumer::take, self), std::bind_front(&Resumer::end_command, self));
    }

    void on_answer(std::uint64_t shard, const answer::Any& answer) override {
        take(static_cast<ShardId>(shard), answer);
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

    [[nodiscard]] request::List page_after(ByteView name) const {
        return {prefix_, true, ProcessOrder::name, name, page_size};
    }

    void take(ShardId shard, const answer::Any& answer) {
        if (const auto* page = std::get_if<answer::Processes>(&answer)) resume(shard, *page);
        if (std::holds_alternative<answer::Done>(answer)) ++resumed_;
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) note_refusal(refused->detail);
        if (std::holds_alternative<answer::Held>(answer)) note_refusal(is_held);
        if (std::holds_alternative<answer::MayBeRepeat>(answer)) note_refusal(may_be_a_repeat);
    }

    void note_refusal(std::string_view detail) {
        ++refused_;
        refusal_ = detail;
    }

    void resume(ShardId shard, const answer::Processes& page) {
        const auto self = shared_from_this();
        // Each is a command on its process, so one that was given up earlier cannot land after it.
        for (const ProcessSummary& process : page.processes) {
            ++waiting_;
            command_process(calls_, {process.name, is_bare_, fenced_at_[shard]},
                            {.request = resumption_.request_for(process.name), .owner_of = process.name},
                            std::bind_front(&Resumer::take, self), std::bind_front(&Resumer::end_command, self));
        }
        if (page.processes.size() == page_size) call(shard, page_after(page.processes.back().name));
    }

    void end_command(const std::vector<ShardId>& silent) {
        failed_ |= !silent.empty();
        end_call();
    }

    void end_call() {
        if (--waiting_ > 0) return;
        if (failed_) return reply_.failure(Failure::unknown);
        if (resumed_ == 0 && refusal_ == may_be_a_repeat)
            return reply_.problem(Status::precondition_required, refusal_);
        reply_.json(fmt::format(R"({{"status":"resumed","resumed":{},"refused":{},"detail":{}}})", resumed_, refused_,
                                refused_ == 0 ? "null" : json_string(refusal_)));
    }

    Calls& calls_;
    Reply reply_;
    std::string prefix_;
    Resumption resumption_;
    bool is_bare_;
    std::map<ShardId, WallTime> fenced_at_;  // By each shard's own clock.
    std::size_t waiting_ = 0;
    std::size_t resumed_ = 0;
    std::size_t refused_ = 0;
    std::string refusal_;  // The latest.
    bool failed_ = false;
};

}  // namespace

void resume_all(Exchange& exchange) {
    std::make_shared<Resumer>(exchange)->start();
}

}  // namespace tandem::gateway
