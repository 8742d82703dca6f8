#include "client/inputs.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "base/prefetch.hpp"
#include "protocol/expiring_producer.hpp"
#include "protocol/notice.hpp"

namespace tandem::client {
namespace {

using Status = Outcome::Status;

constexpr std::size_t everything = std::numeric_limits<std::size_t>::max();
constexpr std::size_t largest_kept_buffer = 256;
constexpr std::size_t smallest_released_reply = 256;  // A smaller one is not worth a log entry.

constexpr const char* numbers_lost =
    "the cluster no longer knows this client's earlier inputs to the process, so this one may or may not be applied";

constexpr const char* outcome_lost =
    "the cluster no longer knows what became of this input, so it may or may not be applied";

std::string new_producer(WallTime now) {
    std::random_device entropy;
    return fmt::format("{}{}-{:08x}{:08x}{:08x}", expiring_producer_prefix,
                       (now + producer_lifetime).time_since_epoch() / std::chrono::seconds(1), entropy(), entropy(),
                       entropy());
}

std::string_view explain(const Notice& notice) {
    if (notice.kind == Notice::Kind::deferred) return "its handler has not yet replied";
    return notice.kind == Notice::Kind::forgotten ? "any reply is no longer kept" : notice.text;
}

}  // namespace

Inputs::Inputs(Catalogue& catalogue, Failures& failures)
    : catalogue_(catalogue), failures_(failures), producers_{new_producer(rough_wall_time())} {}

bool Inputs::has_sent_any() const {
    return std::ranges::any_of(calls_,
                               [](const Call& call) { return call.to != nullptr && call.first_sent != WallTime{}; });
}

void Inputs::stage(std::string_view process, ByteView message, Client::OnOutcome done, ByteView key) {
    if (end_staged_ - first_staged_ == staged_.size()) add_first_staged();
    if (free_.empty()) free_.push_back(&calls_.emplace_back(Call{.id = static_cast<std::uint32_t>(calls_.size())}));
    Call& call = *free_.back();
    free_.pop_back();
    if (!free_.empty()) prefetch_bytes(free_.back(), sizeof(Call));
    call.key = key.empty() ? nullptr : std::make_unique<std::string>(key);
    call.order = ++added_;
    call.next = nullptr;
    call.status.reset();
    call.is_uncompared = call.was_overtaken = call.is_adrift = call.had_twin = false;
    call.refusal.reset();
    call.first_sent = {};
    call.bytes = message;
    call.done = std::move(done);
    bytes_ += message.size();

    Staged& staged = staged_[end_staged_++ % staged_.size()];
    staged.call = &call;
    staged.process = process;
    staged.hash = NameIndex<Process>::hash_of(process);
    by_name_.expect(staged.hash);
    if (const std::size_t half = staged_.size() / 2; end_staged_ - first_staged_ > half)
        by_name_.expect_next(staged_[(end_staged_ - half - 1) % staged_.size()].hash);
}

void Inputs::add_first_staged() {
    const Staged& staged = staged_[first_staged_++ % staged_.size()];
    Process& to = by_name_.find(staged.process, staged.hash,
                                [&]() -> Process& { return processes_.emplace_back(Process{.name = staged.process}); });
    if (to.first == nullptr && to.shared_producer != &latest_producer()) change_producer(to);
    Call& call = *staged.call;
    call.to = &to;
    call.seq = call.key ? 0 : ++to.numbered;
    (to.first == nullptr ? to.first : to.last->next) = &call;
    to.last = &call;
    if (to.unsent == nullptr) to.unsent = &call;
    if (to.abandoned) return retry_soon(to);
    if (to.burst != 0) return;
    to.turns == 0 ? transmit(to, everything) : await_credit(to);
}

// A process has a turn for each input that it was given meanwhile, so the oldest inputs go first.
void Inputs::await_credit(Process& process) {
    auto* const limit = credits_.limit_on(process.name);
    if (limit == nullptr) return transmit(process, everything);
    ++process.turns;
    limit->line.push_back(&process);
}

void Inputs::on(const to_client::Credit& frame) {
    credits_.grant(frame, [&](Process* process) { transmit(*process, --process->turns == 0 ? everything : 1); });
}

void Inputs::transmit(Process& process, std::size_t most) {
    if (outbox_ == nullptr || process.abandoned || process.needs_producer) return;
    auto* const limit = credits_.limit_on(process.name);
    for (; can_send_next(process) && most > 0; process.unsent = process.unsent->next, --most) {
        Call& call = *process.unsent;
        if (call.status) continue;
        if (limit != nullptr && !limit->spend()) {
            if (process.turns == 0) await_credit(process);
            return;
        }
        if (call.key) {
            outbox_->put(from_client::KeyedInput{call.id, process.name, *call.key, call.bytes});
        } else {
            name_producer_of(process);
            outbox_->put(from_client::Input{call.id, process.name, call.seq, call.refusal ? ByteView{} : call.bytes});
        }
        call.sent_first = &call == process.first;
        if (call.first_sent == WallTime{}) call.first_sent = rough_wall_time();
        call.had_twin |= call.copies++ != 0;
    }
}

bool Inputs::can_send_next(const Process& process) {
    const Call* const next = process.unsent;
    return next != nullptr && (next == process.first || (!next->key && !process.first->key));
}

void Inputs::name_producer_of(const Process& process) {
    if (std::exchange(named_producer_, process.producer()) != process.producer())
        outbox_->put(from_client::Producer{*process.producer()});
}

void Inputs::attach(Outbox& outbox) {
    named_producer_ = &first_producer();
    outbox_ = &outbox;
    for (const Call& call : calls_) {
        if (call.to != nullptr && call.to->first == &call) transmit(*call.to, everything);
    }
}

void Inputs::detach() {
    if (std::exchange(outbox_, nullptr) == nullptr) return;
    credits_.clear([](Process* process) { process->turns = 0; });
    for (Call& call : calls_) {
        if (call.to == nullptr) continue;
        call.is_adrift |= std::exchange(call.copies, 0) != 0;
        Process& process = *call.to;
        if (process.first != &call) continue;
        process.unsent = &call;
        if (call.status) retry_soon(process);  // No answer will come to settle it.
    }
}

void Inputs::expect_answers(ByteView frames) {
    const auto expect = [this](const to_client::Saved& saved) {
        if (saved.id < calls_.size()) prefetch_bytes(expected_.emplace_back(&calls_[saved.id]), sizeof(Call));
    };
    wire::for_each_frame<to_client::Any>(frames, wire::Overloaded{expect, [](const auto& /*other*/) {}});
    for (const Call* call : expected_) prefetch_bytes(call->to, sizeof(Process));
    expected_.clear();
}

Inputs::Call* Inputs::take_answered(CallId id) {
    if (id >= calls_.size() || calls_[id].copies == 0) return nullptr;
    Call& call = calls_[id];
    --call.copies;
    return &call;
}

void Inputs::on_saved(CallId id, ByteView reply, bool is_duplicate) {
    Call* const call = take_answered(id);
    if (call == nullptr) return;
    if (!call->status && (call->refusal ? call->is_uncompared : reply == perhaps_refused_notice())) {
        conclude(*call, Status::abandoned, outcome_lost);
    } else if (!call->status && call->is_uncompared && is_duplicate && !call->is_adrift && !call->had_twin) {
        // No earlier copy can have used its number, so this client has lost count.
        call->to->abandoned = true;
        conclude(*call, Status::abandoned, numbers_lost);
    } else if (!call->status && call->refusal) {
        conclude(*call, Status::refused, *call->refusal);
    } else if (!call->status || (call->status == Status::saved && !reply.empty())) {
        conclude(*call, Status::saved, reply);
    }
    settle(*call->to);
}

void Inputs::on(const to_client::Uncompared& frame) {
    if (frame.id >= calls_.size() || calls_[frame.id].copies == 0) return;
    Call& call = calls_[frame.id];
    call.is_uncompared = true;
    if (frame.next <= call.to->numbered + 1 || call.status) return;
    // Numbers have been used that this client never gave out, as when its machine was put back to a snapshot.
    call.to->abandoned = true;
    conclude(call, Status::abandoned, numbers_lost);
}

void Inputs::on(const to_client::Expired& frame) {
    Call* const call = take_answered(frame.id);
    if (call == nullptr) return;
    Process& process = *call->to;
    if (call->copies == 0 && !call->status) {
        go_back(*call);
        // Behind another input it is sent again, since that one's outcome must be found under the old producer.
        process.needs_producer |= call == process.first;
        if (process.shared_producer == &latest_producer()) producers_.push_back(new_producer(frame.now));
    }
    // Whatever was applied is remembered for the whole grace. Half of it is left for the clocks' errors.
    const auto is_in_doubt = [&, now = rough_wall_time()](const Call& open) {
        return open.first_sent != WallTime{} && std::chrono::abs(now - open.first_sent) > expired_producer_grace / 2;
    };
    if (frame.is_forgotten && call == process.first && !call->status) {
        for (Call* open = call; open != nullptr; open = open->next) {
            if (!open->status && is_in_doubt(*open)) conclude(*open, Status::abandoned, outcome_lost);
        }
    }
    settle(process);
}

// Does nothing while the answer to an old copy could be taken for that to a new one.
void Inputs::change_producer(Process& process) {
    for (const Call* call = process.first; call != nullptr; call = call->next) {
        if (call->copies != 0) return;
    }
    if (process.own_producer && named_producer_ == process.own_producer.get()) named_producer_ = nullptr;
    const bool is_spent = std::exchange(process.shared_producer, &latest_producer()) == &latest_producer();
    process.own_producer = is_spent ? std::make_unique<std::string>(new_producer(rough_wall_time())) : nullptr;
    const bool are_strays_live = std::exchange(process.gap_may_fill, false);
    process.needs_producer = process.has_left_gap = false;
    process.numbered = 0;
    process.unsent = process.first;
    for (Call* call = process.first; call != nullptr; call = call->next) {
        // One that has its outcome is not sent again, so it must leave no gap.
        if (call->key) continue;
        if (std::exchange(call->is_adrift, false) && are_strays_live && !call->status)
            conclude(*call, Status::abandoned, outcome_lost);
        call->seq = call->status ? process.numbered + 1 : ++process.numbered;
        call->first_sent = {};
    }
}

bool Inputs::will_be_sent(const Call& call) {
    return call.to->unsent != nullptr && call.to->unsent->order <= call.order;
}

// Only the answer to a call's last copy decides what to do next: the earlier ones have been acted on already.
void Inputs::on_gap(CallId id, std::uint64_t expected) {
    Call* const call = take_answered(id);
    if (call == nullptr) return;
    Process& process = *call->to;
    if (call->copies == 0 && !call->status && !will_be_sent(*call)) {
        if (call->sent_first) (process.has_left_gap ? process.needs_producer : process.abandoned) = true;
        Call* from = process.first;
        while (from != call && from->seq < expected) from = from->next;
        go_back(*from);
    }
    settle(process);
}

void Inputs::on_failed(CallId id, to_client::Fault fault, ByteView detail) {
    Call* const call = take_answered(id);
    if (call == nullptr) return;
    call->is_adrift |= fault == to_client::Fault::unknown;
    if (fault == to_client::Fault::declined && !call->status) {
        call->kind = ClientError::Kind::refused;
        conclude(*call, Status::refused, detail);
    } else if (call->copies == 0 && !call->status) {
        if (fault == to_client::Fault::busy || fault == to_client::Fault::unknown) {
            go_back(*call);
        } else if (call->key) {
            on_key_refused(*call, fault, detail);
        } else if (fault == to_client::Fault::reused) {
            on_reused(*call, detail);
        } else {
            on_refused(*call, fault, detail);
        }
    }
    settle(*call->to);
}

// For a refusal that the shard has not kept. A copy that went unanswered may have been valid, or may be when it
// arrives.
void Inputs::on_key_refused(Call& call, to_client::Fault fault, ByteView detail) {
    call.kind = kind_of(fault);
    if (!call.is_adrift || fault == to_client::Fault::reused) return conclude(call, Status::refused, detail);
    conclude(call, Status::abandoned, fmt::format("an earlier copy may be applied, but this one was not: {}", detail));
}

void Inputs::on_reused(Call& call, ByteView detail) {
    // A gateway gives this answer to all that are behind a reused number too.
    if (&call != call.to->first || will_be_sent(call) || call.to->abandoned) return go_back(call);
    if (call.refusal) {  // A repeat of the input gets the answer of the stray copy.
        call.refusal.reset();
        call.was_overtaken = true;
        return go_back(call);
    }
    // Earlier copies of those behind it may have been applied.
    call.to->abandoned = true;
    call.kind = kind_of(to_client::Fault::reused);
    if (!call.was_overtaken) conclude(call, Status::refused, detail);
}

void Inputs::on_refused(Call& call, to_client::Fault fault, ByteView detail) {
    if (call.was_overtaken) return conclude(call, Status::abandoned, outcome_lost);
    // If even the blank is refused, the name or the token is at fault, and nothing tells what became of a copy that
    // went unanswered. Should the token gain the right later, the next input meets a gap.
    if (call.refusal) {
        call.to->has_left_gap = true;
        call.to->gap_may_fill |= call.is_adrift;
        return conclude(call, call.is_adrift ? Status::abandoned : Status::refused, *call.refusal);
    }
    call.kind = kind_of(fault);
    call.refusal = std::make_unique<std::string>(detail);
    go_back(call);
}

// All behind a call that was not taken will meet a gap, so they are sent again with it.
void Inputs::go_back(Call& call) {
    Process& process = *call.to;
    if (will_be_sent(call)) return;
    process.unsent = &call;
    retry_soon(process);
}

void Inputs::retry_soon(Process& process) {
    if (process.burst == 0) retrying_.push_back(&process);
    process.burst = first_burst;
}

// A backlog goes out in doubling bursts, so that a process that is still busy turns down only a little of it.
void Inputs::retry() {
    constexpr std::uint32_t largest_burst = 1U << 20U;
    for (std::size_t turns = retrying_.size(); turns > 0; --turns) {
        Process& process = *retrying_.front();
        settle(process);
        if (process.needs_producer) {
            change_producer(process);
            settle(process);
        }
        transmit(process, process.burst);
        retrying_.pop_front();
        process.burst = can_send_next(process) ? std::min(2 * process.burst, largest_burst) : 0;
        if (process.burst != 0) retrying_.push_back(&process);
    }
}

void Inputs::conclude(Call& call, Status status, ByteView bytes) {
    call.status = status;
    bytes_ = bytes_ - call.bytes.size() + bytes.size();
    call.bytes = bytes;
}

void Inputs::settle(Process& process) {
    while (process.first != nullptr && process.first->copies == 0) {
        Call& call = *process.first;
        if (!call.status && process.abandoned) conclude(call, Status::abandoned, numbers_lost);
        if (!call.status) break;
        failures_.keep_any_from([&] { report_first(process); });
    }
    // An input with a key may have been in the way, or may have its turn now.
    if (process.unsent != nullptr && process.unsent == process.first && process.burst == 0 && process.turns == 0)
        transmit(process, everything);
}

// The call is freed first, because the callback may send another input, or throw.
void Inputs::report_first(Process& process) {
    Call& call = *process.first;
    process.first = call.next;
    if (process.unsent == &call) process.unsent = call.next;
    const Status status = call.status.value_or(Status::abandoned);
    const ClientError::Kind kind = status == Status::refused ? call.kind : ClientError::Kind::unknown;
    const Client::OnOutcome done = std::exchange(call.done, nullptr);
    reported_ = call.bytes;
    bytes_ -= call.bytes.size();
    if (call.bytes.capacity() > largest_kept_buffer) std::string().swap(call.bytes);
    call.to = nullptr;
    free_.push_back(&call);

    const bool saved = status == Status::saved;
    if (saved && !call.key && reported_.size() >= smallest_released_reply && outbox_ != nullptr) {
        name_producer_of(process);
        outbox_->put(from_client::Received{process.name, call.seq});
    }
    if (done) {
        const std::optional<Notice> notice = saved ? unseal<Notice>(reported_) : std::nullopt;
        if (!saved) return done({status, reported_, {{}, catalogue_}, kind});
        if (!notice) return done({status, {}, {reported_, catalogue_}, kind});
        return done({status, explain(*notice), {{}, catalogue_}, kind, notice->kind == Notice::Kind::parked});
    }
    if (!saved) throw ClientError(fmt::format("an input to {} was not saved: {}", process.name, reported_), kind);
}

}  // namespace tandem::client
