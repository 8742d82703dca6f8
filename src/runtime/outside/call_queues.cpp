#include "runtime/outside/call_queues.hpp"

#include <fmt/format.h>

#include <tandem/asking.hpp>
#include <tandem/encoding.hpp>

#include "base/protocol_12.hpp"
#include "base/rare.hpp"
#include "protocol/call_failures.hpp"
#include "protocol/service_totals.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/outside/ask_timers.hpp"
#include "runtime/outside/call_keys.hpp"
#include "runtime/serve/erasing.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

// Replays depend on all of these.
constexpr Duration revisit_after = 200ms;
constexpr Duration answers_remembered_for = 180s;  // An attempt may take two minutes, and then meet a take-over.
constexpr Duration answers_remembered_by_0_6_0_for = 60s;
constexpr std::size_t fresh_page_bytes = 64 * limits::kib;
constexpr std::size_t revisited_page_bytes = 256 * limits::kib;
constexpr std::uint32_t most_passed_over = 512;  // In one request, or many failing calls would slow every other.

constexpr std::size_t most_bytes_counted = limits::mib;
constexpr std::size_t most_bytes_sampled = 4 * limits::kib;
constexpr std::size_t most_bytes_searched = 8 * limits::mib;

Duration pause_after(std::uint32_t failures) {
    const std::int64_t repeats = std::min(failures, 100U) - 1;
    return std::min<Duration>(repeats * repeats * 50ms, 30s);
}

// A queue keeps its first salt.
void give_salt(Consumer& fresh, wire::Fixed64 salt) {
    if (fresh.spec.prefix == call_queue_prefix)
        fresh.spec.prefix += fmt::format("{:x}", static_cast<std::uint64_t>(salt));
}

Consumer& call_queue(ShardState& shard, std::string_view service, std::string_view suffix) {
    const std::string name = fmt::format("{}{}{}", call_queue_name, service, suffix);
    const auto [queue, is_new] = ensure(shard.consumers).by_name.try_emplace(name);
    if (is_new) queue->second.spec = {name, std::string(call_queue_prefix), {}, std::uint64_t{256} * limits::mib};
    return queue->second;
}

// One service's. The first also holds the salt after its prefix, the latest trouble as its type, and the gateway that
// makes the calls as its stream.
struct CallQueues {
    CallQueues(ShardState& shard, std::string_view service)
        : fresh(call_queue(shard, service, "")),
          taken(call_queue(shard, service, " taken")),
          answered(call_queue(shard, service, " answered")) {}

    [[nodiscard]] std::uint64_t quotas_filled(const Turn& turn) const {
        return (fresh.backlog.bytes() + taken.backlog.bytes()) / share_of(fresh.spec, turn.layout(), turn.shard.id);
    }

    Consumer& fresh;     // Calls that have never been handed out.
    Consumer& taken;     // The others. Each comes round until it is found to have ended.
    Consumer& answered;  // Tells a late answer from a repeated one.
};

void append_call(Turn& turn, Consumer& queue, ByteView asker, std::uint64_t ask, ByteView call) {
    queue.latest = std::max(queue.latest + 1, stamp_at(queue, turn.shard.now));
    queue.backlog.append(block_site(turn), {wire::Fixed64{queue.latest}, asker, ask, call});
}

// Empty unless the call is open.
std::optional<Envelope> open_ask(const Process* asker, std::uint64_t ask) {
    if (asker == nullptr || asker->timers.empty()) return std::nullopt;
    const std::optional<Envelope> timer = envelope_in(asker->timers.message_of(ask), Envelope::Kind::timeout);
    return timer && (timer->ask & ask_mark::open_call) != 0 ? timer : std::nullopt;
}

// From `since::ended_asks` on, the text of a call's last failure follows it in its record.
std::pair<std::optional<ServiceCall>, ByteView> call_and_failure_in(const KeptRecord& record) {
    wire::Reader in(record.message);
    const auto call = in.get<ServiceCall>();
    return {in.ok() ? std::optional(call) : std::nullopt, in.rest()};
}

std::optional<ServiceCall> open_call_in(ShardState& shard, const KeptRecord& record) {
    const std::optional<ServiceCall> call = call_and_failure_in(record).first;
    if (!call) return std::nullopt;
    const Process* const asker = shard.processes.find_to_read(record.process);
    // A step of the clocks may have put the ask's timeout off since.
    const bool is_open = open_ask(asker, record.number) &&
                         shard.now < std::max(call->deadline, asker->timers.due_of(record.number, shard.clock_stepped));
    return is_open ? call : std::nullopt;
}

// The queue may have dropped the answers up to here. It keeps that as its acknowledgement, unless 0.6.0 saved it.
Stamp forgotten_through(const ShardState& shard, const Consumer& answered) {
    const Stamp noted = answered.life.acknowledged.stamp;
    return noted == 0 ? stamp_at(answered, shard.now - answers_remembered_by_0_6_0_for)
                      : std::max(noted, stamp_at(answered, shard.now - answers_remembered_for));
}

class CallTaker {
public:
    CallTaker(Turn& turn, const request::TakeCalls& take)
        : turn_(turn),
          shard_(turn.shard),
          queues_(turn.shard, take.service),
          under_way_(take.under_way),
          failures_(CallFailures::in(take.trouble)) {
        std::ranges::sort(under_way_);
    }

    // New calls and those that have failed share the room, so that neither kind can starve the other.
    answer::CallsTaken take(std::uint32_t most) {
        turn_.changed_calls |= queues_.fresh.backlog.records() + queues_.taken.backlog.records() != 0;
        const auto parity = static_cast<std::uint32_t>(static_cast<std::uint64_t>(shard_.position.index) % 2);
        const std::uint32_t most_again = queues_.fresh.backlog.records() == 0 ? most : (most + parity) / 2;
        const bool has_more_again = work_through(queues_.taken, stamp_at(queues_.taken, shard_.now - revisit_after),
                                                 revisited_page_bytes, most_again);
        work_through(queues_.fresh, queues_.fresh.latest, fresh_page_bytes, most);

        Consumer& answered = queues_.answered;
        answered.latest = std::max(answered.latest, stamp_at(answered, shard_.now));
        // Whole blocks only, since dropping part of one means writing it again.
        const StreamPosition old = StreamPosition::last_at(forgotten_through(shard_, answered));
        answered.life.acknowledged = old;
        const auto& blocks = answered.backlog.blocks();
        if (blocks.empty() || blocks.front()->last <= old) answered.backlog.drop_through(block_site(turn_), old);

        if (queues_.quotas_filled(turn_) == 0) let_go(turn_, queues_.fresh);
        return {handed_out_.view(), has_more_again || queues_.fresh.backlog.records() != 0,
                queues_.taken.backlog.records() != 0, answered.latest,
                shard_.program == nullptr ? ModuleHash{} : shard_.program->hash()};
    }

private:
    // Takes calls off the front of the queue. Those that are still open go to the end of `taken`.
    // True if it has stopped at one that is due.
    bool work_through(Consumer& queue, Stamp through, std::size_t page_bytes, std::uint32_t most) {
        if (queue.backlog.records() == 0 || queue.backlog.oldest() > through) return false;
        Buffer page;
        queue.backlog.read({}, page_bytes, page);
        std::optional<KeptRecord> last;
        bool lacks_room = false;
        for (wire::Reader in(page.view()); !in.done() && !lacks_room && passed_over_ < most_passed_over;) {
            const auto record = in.get<KeptRecord>();
            if (static_cast<Stamp>(record.stamp) > through) break;
            const std::optional<ServiceCall> call = open_call_in(shard_, record);
            lacks_room = call && !move_on(record, *call, most);
            if (!lacks_room) last = record;
        }
        if (last) queue.backlog.drop_through(block_site(turn_), last->position());
        passed_over_ = 0;
        return lacks_room;
    }

    // False if the call is due, and there is no room to hand it out.
    bool move_on(const KeptRecord& record, ServiceCall call, std::uint32_t most) {
        ByteView failure = call_and_failure_in(record).second;
        if (call.is_out && !std::ranges::binary_search(under_way_, call.key.low)) {
            TANDEM_RARE("a call to a service has failed");
            call.is_out = false;
            call.due = shard_.now + pause_after(++call.failures);
            if (shard_.protocol >= since::ended_asks) failure = failures_.of(call.key);
        }
        const bool is_due = !call.is_out && call.due <= shard_.now;
        if (is_due && count_ == most) return false;
        if (is_due && call.failures == 0) note_sent(record);
        if (is_due && call.failures == 1) note_repeated(record);
        call.is_out |= is_due;
        encoded_.clear();
        wire::put(encoded_, call);
        if (is_due && turn_.outputs != nullptr)
            wire::put(handed_out_, KeptRecord{record.stamp, record.process, record.number, encoded_.view()});
        encoded_.append(failure);
        append_call(turn_, queues_.taken, record.process, record.number, encoded_.view());
        ++(is_due ? count_ : passed_over_);
        return true;
    }

    void note_sent(const KeptRecord& record) {
        if (shard_.protocol < since::ended_asks) return;
        Process& asker = *shard_.processes.find(record.process);
        if (const std::optional<Envelope> timer = open_ask(&asker, record.number))
            asker.timers.replace(record.number, without_marks(*timer, ask_mark::unsent));
    }

    void note_repeated(const KeptRecord& record) {
        if (shard_.protocol < since::doubted_refusals) return;
        Process& asker = *shard_.processes.find(record.process);
        if (std::optional<Envelope> timer = open_ask(&asker, record.number)) {
            timer->ask |= ask_mark::repeated;
            asker.timers.replace(record.number, seal(*timer));
        }
    }

    Turn& turn_;
    ShardState& shard_;
    CallQueues queues_;
    std::vector<wire::Fixed64> under_way_;
    CallFailures failures_;
    std::uint32_t count_ = 0;
    std::uint32_t passed_over_ = 0;
    Buffer encoded_;
    Buffer handed_out_;
};

// For a call that is not open. True too if it is no longer known.
bool may_have_been_answered(const Turn& turn, const Consumer& answered, const request::AnswerCall& outcome) {
    if (outcome.since <= forgotten_through(turn.shard, answered)) return true;
    Buffer since;
    answered.backlog.read(StreamPosition::last_at(outcome.since), SIZE_MAX, since);
    bool is_found = false;
    for_each_kept(since.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
        is_found |= record.number == outcome.ask && record.process == outcome.process;
    });
    return is_found;
}

bool is_for_erased_life(ShardState& shard, const request::AnswerCall& outcome) {
    constexpr Duration stamps_run_ahead = 10ms;  // Each of one entry's calls takes the next.
    const std::optional<WallTime> erased_at = lately_erased_at(shard, outcome.process);
    if (!erased_at || open_ask(shard.processes.find_to_read(outcome.process), outcome.ask)) return false;
    const Consumer& answered = call_queue(shard, service_of(outcome.to), " answered");
    return outcome.since <= stamp_at(answered, *erased_at + stamps_run_ahead);
}

// The asker would park on a reply that it cannot decode, which the service and not the module is to blame for.
schema::Problem why_refused(Turn& turn, const ProcessType& type, const request::AnswerCall& outcome) {
    if (outcome.reply.empty()) return std::string(outcome.why_refused);
    const ProcessType::Accepted* const accepted = type.find_accepted(outcome.reply);
    if (accepted == nullptr || !accepted->may_arrive_changed) return std::nullopt;
    const schema::Problem problem = check_decodable(turn, type, outcome.reply, rules_for_clients());
    return problem ? "the service succeeded, but its answer cannot be read: " + *problem : problem;
}

// `ask` is empty if it has ended.
std::string letter_for(Turn& turn, const ProcessType& type, const request::AnswerCall& outcome,
                       const std::optional<Envelope>& ask) {
    const ByteView purpose = ask ? ask->message : ByteView();
    const Duration now = turn.shard.now.time_since_epoch();
    schema::Problem why = why_refused(turn, type, outcome);
    if (!why) return seal(Envelope{Envelope::Kind::reply, outcome.reply, outcome.ask, now});
    TANDEM_RARE("a service refuses a call");
    // A gateway that wakes from a pause does not know that another has made the call since.
    if (turn.shard.protocol >= since::doubted_refusals && (!ask || (ask->ask & ask_mark::repeated) != 0))
        doubt_refusal(*why);
    const std::string refusal =
        encode_message(Undelivered{std::string(outcome.to), std::string(outcome.request_type), *why});
    const bool ends_ask =
        !purpose.empty() &&
        type.program->schema().refusal_ends_ask(
            *type.description, name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(purpose)));
    return seal(Envelope{ends_ask ? Envelope::Kind::reply : Envelope::Kind::returned, refusal, outcome.ask, now});
}

// Beyond its first megabyte, a queue's calls are taken to be open without a look at their askers.
void count_calls(ShardState& shard, const Consumer& queue, bool is_taken, answer::CallTotals::Service& total) {
    Buffer page;
    queue.backlog.read({}, most_bytes_counted, page);
    std::uint64_t unseen = queue.backlog.records();
    for_each_kept(page.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
        --unseen;
        const std::optional<ServiceCall> call = open_call_in(shard, record);
        total.waiting += call ? 1 : 0;
        total.failing += call && call->failures != 0 ? 1 : 0;
    });
    total.waiting += unseen;
    total.failing += is_taken ? unseen : 0;
}

// Calls `visit(service, fresh, taken)` for each service's queues.
void for_each_service(const ShardState& shard, const auto& visit) {
    if (!shard.consumers) return;
    const auto& queues = shard.consumers->by_name;
    for (const auto& [name, fresh] : queues) {
        const auto taken = fresh.is_call_queue() ? queues.find(name + " taken") : queues.end();
        if (taken != queues.end()) visit(name.substr(call_queue_name.size()), fresh, taken->second);
    }
}

std::string trouble_in(const Consumer& fresh) {
    return fresh.spec.types.empty() ? std::string() : fresh.spec.types.front();
}

void estimate_calls(ShardState& shard, const Consumer& queue, ServiceTotal& total) {
    Buffer page;
    queue.backlog.read({}, most_bytes_sampled, page);
    ServiceTotal sample;
    std::uint64_t seen = 0;
    for_each_kept(page.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
        ++seen;
        const std::optional<ServiceCall> call = open_call_in(shard, record);
        sample.waiting += call ? 1 : 0;
        sample.failing += call && call->failures != 0 ? 1 : 0;
    });
    if (seen == 0) return;
    total.waiting += sample.waiting * queue.backlog.records() / seen;
    total.failing += sample.failing * queue.backlog.records() / seen;
}

}  // namespace

CallsByAsk find_calls_of(const ShardState& shard, const Names& askers) {
    CallsByAsk found;
    for_each_service(shard, [&](const std::string& /*service*/, const Consumer& fresh, const Consumer& taken) {
        for (const Consumer* const queue : {&fresh, &taken}) {
            Buffer page;
            queue->backlog.read({}, most_bytes_searched, page);
            for_each_kept(page.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
                if (!askers.contains(record.process)) return;
                const auto [call, failure] = call_and_failure_in(record);
                if (call)
                    found[{std::string(record.process), record.number}] = {std::string(call->to), call->failures,
                                                                           std::string(failure)};
            });
        }
    });
    return found;
}

std::vector<BacklogSummary> summarize_calls(ShardState& shard) {
    std::vector<BacklogSummary> summaries;
    if (shard.protocol < since::ended_asks) return summaries;
    for_each_service(shard, [&](const std::string& service, const Consumer& fresh, const Consumer& taken) {
        ServiceTotal total;
        for (const Consumer* const queue : {&fresh, &taken}) estimate_calls(shard, *queue, total);
        if (total.failing != 0) total.last_failure = trouble_in(fresh);
        if (total.waiting != 0) summaries.push_back(total.as_backlog(service));
    });
    return summaries;
}

bool queue_call(Turn& turn, Process& asker, TimerKey timer, ByteView to, ByteView request) {
    const CallQueues queues(turn.shard, service_of(to));
    Consumer& fresh = queues.fresh;
    if (fresh.backlog.records() == 0 && !fresh.life.streams.empty())
        turn.answer(fresh.life.streams.front().reader, answer::CallsWait{service_of(to), turn.shard.id});
    if (const auto& salt = turn.shard.call_keys.salt) give_salt(fresh, *salt);
    const ServiceCall call{next_key(turn, asker, fresh.spec.prefix, timer, to, request), to, request, timer.due};
    append_call(turn, fresh, asker.name(), timer.id, wire::encode(call));
    const std::uint64_t quotas = queues.quotas_filled(turn);
    if (quotas != 0) hold_for_room(fresh, asker, quotas);
    return quotas != 0;
}

std::string_view service_counted_by(const ShardState& shard, ProducerId producer) {
    if (!shard.consumers) return {};
    for (const auto& [name, queue] : shard.consumers->by_name) {
        if (!queue.is_call_queue()) continue;
        const std::string_view service = std::string_view(name).substr(call_queue_name.size());
        if (counts_calls_to(service, producer)) return service;
    }
    return {};
}

void forget_salts_of_queues(ShardState& shard) {
    if (!shard.consumers) return;
    for (auto& [name, queue] : shard.consumers->by_name) {
        if (queue.is_call_queue()) queue.spec.prefix.resize(call_queue_prefix.size());
    }
}

void serve_calls(Turn& turn, Subscriber client, const request::TakeCalls& take) {
    Consumer& fresh = call_queue(turn.shard, take.service, "");
    give_salt(fresh, turn.shard.call_keys.salt.value_or(take.salt));
    if (take.quota_bytes != 0) fresh.spec.quota_bytes = take.quota_bytes;
    const ByteView trouble = CallFailures::in(take.trouble).latest;
    fresh.spec.types.assign(trouble.empty() ? 0 : 1, std::string(trouble));
    fresh.life.streams.assign(1, {.reader = client, .last_read = turn.shard.served()});
    CallTaker taker(turn, take);
    turn.answer(client, taker.take(take.most));
}

void serve_calls(Turn& turn, Subscriber client, const request::AnswerCall& outcome) {
    ShardState& shard = turn.shard;
    if (shard.program == nullptr) return turn.answer(client, answer::Busy{});
    if (is_for_erased_life(shard, outcome)) {
        turn.note_erased_trace();
        return turn.answer(client, answer::Done{}, /*tells_of_trace=*/true);
    }
    if (outcome.module != shard.program->hash()) return turn.answer(client, answer::Modules{shard.program->hash()});
    turn.answer(client, answer::Done{});
    Process* const asker = shard.processes.find(outcome.process);
    const ProcessType* const type = shard.type_of(outcome.process);
    if (asker == nullptr || !asker->instance || type == nullptr) return;

    Consumer& answered = call_queue(shard, service_of(outcome.to), " answered");
    const std::optional<Envelope> ask = open_ask(asker, outcome.ask);
    if (!ask && may_have_been_answered(turn, answered, outcome)) return;
    append_call(turn, answered, outcome.process, outcome.ask, {});
    const std::string letter = letter_for(turn, *type, outcome, ask);
    // The timer stays until the letter is handled, which may be later, and after a refusal it may stay until it fires.
    if (ask) asker->timers.replace(outcome.ask, without_marks(*ask, ask_mark::open_call | ask_mark::unsent));
    // As for a timer's event, nothing can be sent back to the sender, and it cannot be pressed.
    deliver(turn, *asker, {Cause::timer, outcome.to, letter});
    shard.processes.tidy(*asker);
}

void serve_calls(Turn& turn, Subscriber client, const request::ListCalls& /*list*/) {
    if (turn.outputs == nullptr) return;
    answer::CallTotals totals;
    for_each_service(turn.shard, [&](const std::string& service, const Consumer& fresh, const Consumer& taken) {
        answer::CallTotals::Service& total = totals.services.emplace_back(service);
        count_calls(turn.shard, fresh, /*is_taken=*/false, total);
        count_calls(turn.shard, taken, /*is_taken=*/true, total);
        if (total.failing != 0) total.trouble = trouble_in(fresh);
    });
    turn.answer(client, totals);
}

}  // namespace tandem::runtime
