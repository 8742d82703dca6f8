// Resumes every process that is parked. Each shard is gone through by name, a page at a time, so a process that parks
// again is not tried twice. The first page is read under a fence, and whatever has parked after the fence is left
// alone, since the client may have gone by then. Under a key, each shard keeps the time of its first fence and its
// counts, so a repeat only finishes what the first try left.
#include <fmt/format.h>

#include <map>

#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/resumption.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::uint32_t page_size = 100;
constexpr wire::Fixed64 every_subject{};  // Its version is the count of all the commands of a shard.

struct Outcome {
    void add(std::uint64_t more_resumed, std::uint64_t more_refused, std::string_view why = {}) {
        resumed += more_resumed;
        refused += more_refused;
        if (more_refused != 0 && why > refusal) refusal = why;  // The same one in whatever order shards answer.
    }

    std::uint64_t resumed = 0;
    std::uint64_t refused = 0;
    std::string refusal;
};

class Resumer final : public std::enable_shared_from_this<Resumer> {
public:
    explicit Resumer(const Exchange& exchange)
        : calls_(exchange.services.calls()),
          reply_(exchange.reply),
          prefix_(exchange.prefix()),
          resumption_(exchange),
          is_bare_(is_bare(exchange)) {
        if (!is_bare_) key_ = resumption_.key_for_all_under(prefix_);
    }

    void start() {
        const auto self = shared_from_this();
        // A late choice must not follow a command on any one process. A plain resume harms nothing, and a steady run of
        // other commands must not keep it out.
        const wire::Fixed64 subject = resumption_.is_a_choice() ? every_subject : wire::Fixed64{hash64("resume all")};
        command_shards(
            calls_,
            {.request = key_ ? request::Any(*key_) : page_after(""),
             .subject = subject,
             .consent = reply_.consent(),
             .on_given = [self](ShardId shard, const Fence& fence) { self->fenced_at_[shard] = fence.time; }},
            [self](ShardId shard, const answer::Any& answer) { self->take(self->fenced_at_[shard], shard, answer); },
            begin_step());
    }

private:
    [[nodiscard]] request::List page_after(ByteView name) const {
        return {prefix_, true, ProcessOrder::name, name, page_size};
    }

    void list(WallTime parked_by, ShardId shard, ByteView after) {
        ask_shards(calls_, {shard}, page_after(after), std::bind_front(&Resumer::take, shared_from_this(), parked_by),
                   begin_step());
    }

    void take(WallTime parked_by, ShardId shard, const answer::Any& answer) {
        if (const auto* tally = std::get_if<answer::ResumeTally>(&answer)) list(tally->parked_by, shard, "");
        if (const auto* page = std::get_if<answer::Processes>(&answer)) resume(parked_by, shard, *page);
        is_reused_ |= std::holds_alternative<answer::Reused>(answer);
    }

    void resume(WallTime parked_by, ShardId shard, const answer::Processes& page) {
        // Each is a command on its process, so one that was given up earlier cannot land after it.
        for (const ProcessSummary& process : page.processes) {
            command_process(calls_, {process.name, is_bare_, parked_by},
                            {.request = resumption_.request_for(process.name), .owner_of = process.name},
                            std::bind_front(&Resumer::count, shared_from_this()), begin_step());
        }
        if (page.processes.size() == page_size) list(parked_by, shard, page.processes.back().name);
    }

    void count(ShardId /*shard*/, const answer::Any& answer) {
        if (std::holds_alternative<answer::Held>(answer)) outcome_.add(0, 1, is_held);
        if (std::holds_alternative<answer::MayBeRepeat>(answer)) {
            may_be_repeat_ = true;
            outcome_.add(0, 1, may_be_a_repeat);
        }
        if (key_) return;  // The shards count the rest.
        if (std::holds_alternative<answer::Done>(answer)) outcome_.add(1, 0);
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) outcome_.add(0, 1, refused->detail);
    }

    // The result must be called when that step has ended.
    OnShardsDone begin_step() {
        ++waiting_;
        return [self = shared_from_this()](const std::vector<ShardId>& silent) {
            self->failed_ |= !silent.empty();
            if (--self->waiting_ == 0) self->finish();
        };
    }

    void add_up_tallies(const request::KeyResumeAll& key) {
        const auto add = [self = shared_from_this()](ShardId /*shard*/, const answer::Any& answer) {
            if (const auto* tally = std::get_if<answer::ResumeTally>(&answer))
                self->outcome_.add(tally->resumed, tally->refused, tally->refusal);
        };
        ask_shards(calls_, every_shard(calls_), key, add, begin_step());
    }

    void finish() {
        if (is_reused_) return reply_.problem(Status::unprocessable_entity, key_of_other_command);
        if (failed_) return reply_.failure(Failure::unknown);
        if (const auto key = std::exchange(key_, std::nullopt)) return add_up_tallies(*key);
        const auto& [resumed, refused, refusal] = outcome_;
        if (resumed == 0 && may_be_repeat_) return reply_.problem(Status::precondition_required, may_be_a_repeat);
        reply_.json(fmt::format(R"({{"status":"resumed","resumed":{},"refused":{},"detail":{}}})", resumed, refused,
                                refused == 0 ? "null" : json_string(refusal)));
    }

    Calls& calls_;
    Reply reply_;
    std::string prefix_;
    Resumption resumption_;
    bool is_bare_;
    std::optional<request::KeyResumeAll> key_;  // Until the shards' tallies have been asked for.
    std::map<ShardId, WallTime> fenced_at_;     // By each shard's own clock.
    std::size_t waiting_ = 0;
    Outcome outcome_;
    bool may_be_repeat_ = false;
    bool is_reused_ = false;
    bool failed_ = false;
};

}  // namespace

void resume_all(Exchange& exchange) {
    std::make_shared<Resumer>(exchange)->start();
}

}  // namespace tandem::gateway
