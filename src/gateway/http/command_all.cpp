// Resumes, cancels or kills every process under a prefix. Each shard is gone through by name, a page at a time, so no
// process is tried twice. The first page is read under a fence. A resume leaves alone whatever has parked after the
// fence, since the client may have gone by then. Under a key, each shard keeps the time of its first fence and its
// counts, so a repeat only finishes what the first try left.
#include <fmt/format.h>

#include <map>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/resumption.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr wire::Fixed64 every_subject{};  // Its version is the count of all the commands of a shard.

struct Order {
    enum class Upon : std::uint8_t { parked, waiting, all };

    std::string_view done;
    Upon upon = Upon::parked;
    std::function<request::Any(ByteView process)> request_for;
    std::optional<request::KeyResumeAll> key;  // Only a resume may lack it.
    wire::Fixed64 subject = every_subject;
};

struct Outcome {
    void add(std::uint64_t more_done, std::uint64_t more_refused, std::string_view why = {}) {
        done += more_done;
        refused += more_refused;
        if (more_refused != 0 && why > refusal) refusal = why;  // The same one in whatever order shards answer.
    }

    std::uint64_t done = 0;
    std::uint64_t refused = 0;
    std::string refusal;
};

class Commander final : public std::enable_shared_from_this<Commander> {
public:
    Commander(const Exchange& exchange, Order order)
        : calls_(exchange.services.calls()),
          reply_(exchange.reply),
          prefix_(exchange.prefix()),
          order_(std::move(order)),
          is_bare_(is_bare(exchange)) {}

    void start() {
        const auto self = shared_from_this();
        shard_count_ = calls_.shard_count();
        command_shards(
            calls_,
            {.request = order_.key ? request::Any(*order_.key) : page_after(""),
             .subject = order_.subject,
             .consent = reply_.consent(),
             .on_given = [self](ShardId shard, const Fence& fence) { self->fenced_at_[shard] = fence.time; }},
            [self](ShardId shard, const answer::Any& answer) { self->take(self->fenced_at_[shard], shard, answer); },
            begin_step());
    }

private:
    [[nodiscard]] bool is_resume() const { return order_.upon == Order::Upon::parked; }

    [[nodiscard]] request::Any page_after(ByteView name) const {
        if (order_.upon == Order::Upon::waiting) return request::ListWaiting{prefix_, name, {}, page_size_, true};
        using request::Listed;
        const Listed to_kill = calls_.speaks(since::listed_mail) ? Listed::alive : Listed::shown;
        return request::List{prefix_, is_resume() ? Listed::parked : to_kill, ProcessOrder::name, name, page_size_};
    }

    void list(WallTime parked_by, ShardId shard, ByteView after) {
        ask_shards(calls_, {shard}, page_after(after), std::bind_front(&Commander::take, shared_from_this(), parked_by),
                   begin_step());
    }

    void take(WallTime parked_by, ShardId shard, const answer::Any& answer) {
        if (const auto* tally = std::get_if<answer::ResumeTally>(&answer);
            tally != nullptr && tally->parked_by != WallTime{})
            list(is_resume() ? tally->parked_by : WallTime::max(), shard, "");
        if (const auto* page = std::get_if<answer::Processes>(&answer)) {
            const bool is_full = page->processes.size() == page_size_;
            command(parked_by, shard, page->processes, is_full ? page->processes.back().name : "");
        }
        if (const auto* page = std::get_if<answer::Waiting>(&answer))
            command(parked_by, shard, page->processes, page->more_after);
        is_reused_ |= std::holds_alternative<answer::Reused>(answer);
        if (std::holds_alternative<answer::Held>(answer)) outcome_.add(0, 1, is_held);
    }

    void command(WallTime parked_by, ShardId shard, const auto& processes, const std::string& more_after) {
        // There may be millions, so a page waits for the one before it.
        const auto left = std::make_shared<std::size_t>(processes.size() + 1);
        const auto count_down = [this, left, parked_by, shard, more_after] {
            if (--*left == 0 && !more_after.empty() && !failed_) list(parked_by, shard, more_after);
        };
        // Each is a command on its process, so one that was given up earlier cannot land after it.
        for (const auto& process : processes) {
            command_process(calls_, {process.name, is_bare_, parked_by},
                            {.request = order_.request_for(process.name), .owner_of = process.name},
                            std::bind_front(&Commander::count, shared_from_this()),
                            [count_down, end_step = begin_step()](std::vector<ShardId> silent) {
                                count_down();
                                end_step(std::move(silent));
                            });
        }
        count_down();
    }

    void count(ShardId /*shard*/, const answer::Any& answer) {
        if (std::holds_alternative<answer::Held>(answer)) {
            has_left_some_ = true;
            outcome_.add(0, 1, is_held);
        }
        if (std::holds_alternative<answer::MayBeRepeat>(answer)) {
            may_be_repeat_ = true;
            outcome_.add(0, 1, may_be_a_repeat);
        }
        if (order_.key) return;  // The shards count the rest.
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

    // Nothing tells a kill or a cancellation which processes have begun since its fence, so a repeat must act on none.
    void add_up_tallies(const request::KeyResumeAll& key) {
        const auto add = [self = shared_from_this()](ShardId /*shard*/, const answer::Any& answer) {
            if (const auto* tally = std::get_if<answer::ResumeTally>(&answer))
                self->outcome_.add(tally->resumed, tally->refused, tally->refusal);
        };
        const bool stays_open = is_resume() || has_left_some_;
        ask_shards(calls_, every_shard(calls_), stays_open ? request::Any(key) : request::FinishCommandOfAll{key.once},
                   add, begin_step());
    }

    void finish() {
        if (is_reused_) return reply_.problem(Status::unprocessable_entity, key_of_other_command);
        if (failed_) return reply_.failure(Failure::unknown);
        // A shard that has split between two pages has taken some names away.
        if (std::exchange(shard_count_, calls_.shard_count()) != calls_.shard_count() && order_.key) {
            const OnShardsDone end_step = begin_step();
            ask_shards(calls_, every_shard(calls_), *order_.key,
                       std::bind_front(&Commander::take, shared_from_this(), WallTime{}), end_step);
            return;
        }
        if (const auto key = std::exchange(order_.key, std::nullopt)) return add_up_tallies(*key);
        const auto& [done, refused, refusal] = outcome_;
        if (done == 0 && may_be_repeat_) return reply_.problem(Status::precondition_required, may_be_a_repeat);
        reply_.json(fmt::format(R"({{"status":"{0}","{0}":{1},"refused":{2},"detail":{3}}})", order_.done, done,
                                refused, refused == 0 ? "null" : json_string(refusal)));
    }

    Calls& calls_;
    Reply reply_;
    std::string prefix_;
    Order order_;  // It has its key until the shards' tallies have been asked for.
    bool is_bare_;
    std::uint32_t page_size_ = std::clamp(20'000U / calls_.shard_count(), 25U, 400U);
    std::uint32_t shard_count_ = 0;
    std::map<ShardId, WallTime> fenced_at_;  // By each shard's own clock.
    std::size_t waiting_ = 0;
    Outcome outcome_;
    bool may_be_repeat_ = false;
    bool has_left_some_ = false;
    bool is_reused_ = false;
    bool failed_ = false;
};

template <class Request>
void end_all(const Exchange& exchange, std::string_view done, Order::Upon upon) {
    require_steering(exchange);
    if (!exchange.target.text("prefix")) throw Refusal("prefix: it is required. An empty one means every process");
    const ProducerId once = once_for(exchange);
    Order order{done, upon,
                [once](ByteView process) {
                    return Request{process, once};
                },
                request::KeyResumeAll{once, wire::Fixed64{hash64(exchange.prefix(), hash64(done))}}};
    std::make_shared<Commander>(exchange, std::move(order))->start();
}

}  // namespace

void require_steering(const Exchange& exchange) {
    if (exchange.services.map().protocol < since::ended_asks)
        throw Refusal("the cluster still runs the protocol of 0.6.1. Run `tandem upgrade` first", Status::conflict);
}

void resume_all(Exchange& exchange) {
    const Resumption resumption(exchange);
    if (!resumption.caller().empty()) throw Refusal("caller: name it for one process at a time");
    Order order{"resumed", Order::Upon::parked, std::bind_front(&Resumption::request_for, resumption)};
    if (!is_bare(exchange)) order.key = resumption.key_for_all_under(exchange.prefix());
    // A late choice must not follow a command on any one process. A plain resume harms nothing, and a steady run of
    // other commands must not keep it out.
    if (!resumption.is_a_choice()) order.subject = wire::Fixed64{hash64("resume all")};
    std::make_shared<Commander>(exchange, std::move(order))->start();
}

void cancel_all(Exchange& exchange) {
    end_all<request::Cancel>(exchange, "cancelled", Order::Upon::waiting);
}

void kill_all(Exchange& exchange) {
    end_all<request::Kill>(exchange, "killed", Order::Upon::all);
}

}  // namespace tandem::gateway
