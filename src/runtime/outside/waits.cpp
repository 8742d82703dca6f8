#include "runtime/outside/waits.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "module/schema/waits.hpp"
#include "module/schema/walk.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/outside/ask_timers.hpp"
#include "runtime/outside/call_queues.hpp"

namespace tandem::runtime {
namespace {

using schema::AwaitEnded;

constexpr std::size_t most_cancelled_at_once = 16;  // Replays depend on it. The others wait their turn as mail.
constexpr std::size_t most_handlers_shown = 100;    // Of one process.
constexpr std::size_t most_processes_read = 2048;   // These three bound the pause of one listing.
constexpr std::size_t most_state_bytes_read = 2 * limits::mib;
constexpr std::size_t most_handlers_listed = 4096;

struct Wait {
    TimerKey timer;                     // Its id is zero if it is in the mail.
    ByteView purpose;                   // Valid until the timers or the mail change.
    std::optional<AwaitEnded> awaited;  // Empty for an ask in C++.
    WallTime began;
};

std::optional<AwaitEnded> awaited_in(const ProcessType& type, ByteView message) {
    const ProcessType::Accepted* const accepted = type.find_accepted(message);
    AwaitEnded awaited;
    const bool is_one = accepted != nullptr && accepted->name == name_of<AwaitEnded> &&
                        decode_value(message.substr(schema::fingerprint_size), awaited);
    return is_one ? std::optional(awaited) : std::nullopt;
}

// One that has failed, or that protocol 11 had no time for. Nothing overtakes it, so it is first.
ByteView timer_in_mail(const Process& process) {
    if (!process.ties || process.ties->mail.empty()) return {};
    const Event first = process.ties->mail.front();
    const bool is_timer = first.cause == Cause::timer && first.sender == process.name();
    return is_timer && !envelope_in(first.message, Envelope::Kind::reply) ? first.message : ByteView();
}

// The oldest first, and those of one handler together.
std::vector<Wait> waits_of(const Process& process, WallTime now) {
    std::vector<Wait> waits;
    if (!process.instance) return waits;
    const auto add = [&](TimerKey key, ByteView timer) {
        const std::optional<Envelope> ask = envelope_in(timer, Envelope::Kind::timeout);
        if (const std::optional<AwaitEnded> awaited = awaited_in(process.instance.type(), opened(timer))) {
            if (awaited->call != schema::every_call)
                waits.push_back({key, opened(timer), awaited, WallTime(Duration(awaited->flow))});
        } else if (ask) {
            waits.push_back({key, ask->message, std::nullopt, WallTime(ask->time)});
        }
    };
    process.timers.for_each_with_key(add);
    if (const ByteView timer = timer_in_mail(process); !timer.empty()) add({now, 0}, timer);
    std::ranges::sort(waits, {}, [](const Wait& wait) { return std::pair(wait.began, wait.timer.id); });
    return waits;
}

bool are_of_one_handler(const Wait& one, const Wait& other) {
    return one.awaited && other.awaited && one.awaited->flow == other.awaited->flow;
}

struct StoredHandler {
    ByteView name;
    ByteView journal;
};

// They point into `state`.
std::map<std::int64_t, StoredHandler> handlers_in(const ProcessType& type, ByteView state) {
    const schema::Schema& schema = type.program->schema();
    std::map<std::int64_t, StoredHandler> handlers;
    schema::Input in(state);
    schema::Path path(schema::Origin::module);
    const auto skip = [&](const description::Part& part) {
        return skip_value(schema, part.type, schema::Width::compact, in, path);
    };
    for (const description::Part& field : schema.type(type.description->state).parts) {
        if (field.name != schema::flows_field) {
            skip(field);
            continue;
        }
        const schema::Type& entry = schema.type(schema.type(field.type).parts.at(1).type);
        for (std::uint64_t left = in.varint(); left > 0 && in.ok(); --left) {
            StoredHandler& handler = handlers[detail::unzigzag(in.varint())];
            for (const description::Part& part : entry.parts) {
                if (part.name != "handler" && part.name != "journal") {
                    skip(part);
                } else {
                    (part.name == "handler" ? handler.name : handler.journal) = in.take(in.varint());
                }
            }
        }
    }
    return handlers;
}

// As script/runtime/journal.ts has it.
std::string describe_call(const boost::json::value& journal, std::int64_t call) {
    boost::json::error_code missing;
    const boost::json::value* const what = journal.find_pointer(fmt::format("/calls/{}/what", call), missing);
    return what != nullptr && what->is_string() ? std::string(what->get_string()) : "a call";
}

class Lister {
public:
    Lister(const Turn& turn, const request::ListWaiting& list) : shard_(turn.shard), list_(list) {}

    answer::Waiting run() {
        page_.now = shard_.now;
        const std::vector<Candidate> candidates = find_candidates();
        for (const auto& [name, place] : candidates) shard_.processes.prefetch(place);
        for (std::size_t read = 0; read < candidates.size(); ++read) {
            if (read == most_processes_read || is_full()) {
                page_.more_after = candidates[read - 1].first;
                break;
            }
            shard_.processes.peek(candidates[read].second, [&](const Process& process) { add(process); });
        }
        add_progress_of_calls();
        return std::move(page_);
    }

private:
    using Candidate = std::pair<std::string_view, std::size_t>;

    // The first names, with one more than can be read. Only its record tells whether one that rests has timers.
    [[nodiscard]] std::vector<Candidate> find_candidates() const {
        const ProcessTable& processes = shard_.processes;
        std::vector<Candidate> heap;
        for (std::size_t place = 0; place < processes.size(); ++place) {
            const ProcessType* const type = processes.type_at(place);
            if (type == nullptr || type->rules->purposes.empty()) continue;
            bool may_wait = true;
            if (!processes.rests(place))
                processes.peek(place,
                               [&](const Process& awake) { may_wait = !awake.timers.empty() || awake.is_behind(); });
            if (!may_wait) continue;
            const std::string_view name = processes.name_at(place);
            if (!name.starts_with(list_.prefix) || name <= list_.after) continue;
            if (heap.size() > most_processes_read) {
                if (name > heap.front().first) continue;
                std::ranges::pop_heap(heap);
                heap.pop_back();
            }
            heap.emplace_back(name, place);
            std::ranges::push_heap(heap);
        }
        std::ranges::sort_heap(heap);
        return heap;
    }

    [[nodiscard]] bool is_full() const {
        return page_.processes.size() >= std::max(list_.limit, 1U) || state_bytes_ >= most_state_bytes_read ||
               timers_.size() >= most_handlers_listed;
    }

    void add(const Process& process) {
        std::vector<Wait> waits = waits_of(process, shard_.now);
        if (list_.older != Duration{})
            std::erase_if(waits, [&](const Wait& wait) { return wait.began > shard_.now - list_.older; });
        if (waits.empty()) return;
        WaitingProcess& listed = page_.processes.emplace_back(std::string(process.name()));
        if (list_.names_only) return;
        const ProcessType& type = process.instance.type();
        Buffer state;
        if (std::ranges::any_of(waits, [](const Wait& wait) { return wait.awaited.has_value(); }))
            process.save_state(state);
        state_bytes_ += state.size();
        auto stored = state.empty() ? std::map<std::int64_t, StoredHandler>() : handlers_in(type, state.view());
        boost::json::value journal;
        for (const Wait* previous = nullptr; const Wait& wait : waits) {
            const bool is_new = previous == nullptr || !are_of_one_handler(*previous, wait);
            previous = &wait;
            listed.count += is_new ? 1 : 0;
            if (listed.count > most_handlers_shown) continue;
            if (is_new && wait.awaited) {
                const StoredHandler& handler = stored[wait.awaited->flow];
                boost::json::error_code malformed;
                journal = boost::json::parse(handler.journal, malformed, {}, {.max_depth = schema::max_trusted_depth});
                listed.handlers.push_back({std::string(handler.name), wait.began});
            } else if (is_new) {
                const ProcessType::Accepted* const purpose = type.find_accepted(wait.purpose);
                listed.handlers.push_back({std::string(purpose == nullptr ? "" : purpose->name), wait.began});
            }
            listed.handlers.back().waits.push_back(
                {wait.awaited ? describe_call(journal, wait.awaited->call) : "ask", wait.timer.due});
            timers_.push_back(wait.timer.id);
        }
    }

    void add_progress_of_calls() {
        if (timers_.empty()) return;
        Names askers;
        for (const WaitingProcess& process : page_.processes) askers.insert(process.name);
        const CallsByAsk calls = find_calls_of(shard_, askers);
        auto timer = timers_.begin();
        for (WaitingProcess& process : page_.processes) {
            for (WaitingHandler& handler : process.handlers) {
                for (OpenWait& wait : handler.waits) {
                    const auto call = calls.find({process.name, *timer++});
                    if (call == calls.end()) continue;
                    if (wait.what == "ask") wait.what += " " + call->second.to;
                    wait.failures = call->second.failures;
                    wait.last_failure = call->second.last_failure;
                }
            }
        }
    }

    const ShardState& shard_;
    const request::ListWaiting& list_;
    answer::Waiting page_;
    std::vector<std::uint64_t> timers_;  // The id of each listed wait's, in the page's order.
    std::size_t state_bytes_ = 0;
};

bool takes_cancellations(const ProcessType& type) {
    return std::ranges::any_of(type.program->schema().remarks(), [&](const description::Part& remark) {
        return remark.name == schema::takes_cancellations_remark && remark.initial == type.name;
    });
}

std::string as_cancelled(Envelope ask) {
    ask.ask = (ask.ask & ~ask_mark::open_call) | ask_mark::cancelled;
    return seal(ask);
}

// Or its handler might ask again. One that has run before must run again as it did.
void cancel_timeout_in_mail(Turn& turn, Process& process) {
    const std::optional<Envelope> ask = envelope_in(timer_in_mail(process), Envelope::Kind::timeout);
    if (!ask || find_earlier_run(turn.shard, process.name()) != nullptr) return;
    const std::string message = as_cancelled(*ask);
    take_mail(process);
    keep_mail(turn, process, {Cause::timer, process.name(), message}, MailEnd::front);
}

// It stays a timer, so that exactly one of the reply and the timeout is handled, unless the process cancels it first.
void time_out_now(ShardState& shard, Process& process, std::uint64_t id, const Envelope& ask) {
    const std::string message = as_cancelled(ask);
    TimerSet& timers = process.timers;
    const std::uint64_t last_id = timers.last_id();
    timers.follow_clock_steps(shard.clock_stepped);
    timers.cancel(id);
    timers.add({shard.now, id}, message);
    timers.skip_ids_to(last_id);
    shard.timers.enqueue(process, {shard.now, id});
}

}  // namespace

answer::Waiting list_waiting(const Turn& turn, const request::ListWaiting& list) {
    return Lister(turn, list).run();
}

schema::Problem cancel_waits(Turn& turn, Process& process) {
    const std::vector<Wait> waits = waits_of(process, turn.shard.now);
    if (waits.empty()) return std::string(nothing_waits);
    std::vector<std::string> cancellations;
    for (const Wait* previous = nullptr; const Wait& wait : waits) {
        if (wait.awaited && (previous == nullptr || !are_of_one_handler(*previous, wait))) {
            cancellations.push_back(std::string(wait.purpose.substr(0, schema::fingerprint_size)) +
                                    encode_value(AwaitEnded{wait.awaited->flow, schema::every_call}));
        }
        previous = &wait;
    }
    const ProcessType* const running = turn.shard.type_of(process.name());
    if (!cancellations.empty() && (running == nullptr || !takes_cancellations(*running)))
        return "its module was built with Tandem 0.6, whose handlers cannot be cancelled. Build and deploy it again";
    for (const Wait& wait : waits) {
        if (wait.timer.id == 0) {
            if (!wait.awaited) cancel_timeout_in_mail(turn, process);
            continue;
        }
        const auto ask = envelope_in(process.timers.message_of(wait.timer.id), Envelope::Kind::timeout);
        if (!ask) continue;
        wait.awaited ? process.timers.replace(wait.timer.id, without_marks(*ask, ask_mark::open_call))
                     : time_out_now(turn.shard, process, wait.timer.id, *ask);
    }
    for (std::size_t told = 0; told < cancellations.size() && process.instance; ++told) {
        const Event event{Cause::timer, process.name(), cancellations[told]};
        if (told < most_cancelled_at_once) {
            deliver(turn, process, event);
        } else {
            keep_mail(turn, process, event, MailEnd::back);
        }
    }
    return std::nullopt;
}

}  // namespace tandem::runtime
