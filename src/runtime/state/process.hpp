// All that a shard keeps under one process's name. The record outlives an exit for as long as any part of it matters,
// and what most processes never need hangs off pointers, so that ten million small ones stay small. A process runs
// where its record lies, and its name follows that in the same block (journal/flat-records.md).
#pragma once

#include <memory>
#include <string>

#include "runtime/state/instance.hpp"
#include "runtime/state/output_log.hpp"
#include "runtime/state/producers.hpp"
#include "runtime/state/ties.hpp"
#include "runtime/state/timers.hpp"

namespace tandem::runtime {

struct Subscriber {
    Endpoint gateway;
    std::uint64_t id = 0;
    friend auto operator<=>(const Subscriber&, const Subscriber&) = default;
};

struct Output {
    OutputLog log;
    std::vector<Subscriber> subscribers;  // Sorted.
};

// Counts events in whole seconds of the logged clock.
class Rate {
public:
    [[gnu::always_inline]] void count(WallTime now) {
        if (const std::uint32_t second = second_of(now); second != counts_.second) {
            counts_ = {second, 0, second == counts_.second + 1 ? counts_.latest : 0};
        }
        ++counts_.latest;
    }
    [[nodiscard]] std::uint32_t per_second(WallTime now) const {
        const std::uint32_t age = second_of(now) - counts_.second;
        if (age == 0) return std::max(counts_.latest, counts_.before);
        return age == 1 ? counts_.latest : 0;
    }
    // True at one count only, so that a process has one trial for it.
    [[nodiscard, gnu::always_inline]] bool begins_surge(WallTime now) const {
        return counts_.latest == protocol_10::surge_events + 2 * counts_.before && counts_.second == second_of(now);
    }
    [[nodiscard]] std::chrono::seconds quiet_for(WallTime now) const {
        return std::chrono::seconds(second_of(now) - counts_.second);
    }

    void save(Buffer& out) const { wire::put(out, counts_); }
    void load(wire::Reader& in) { in.read(counts_); }

private:
    friend class Folds;

    struct Counts {
        std::uint32_t second = 0;
        std::uint32_t latest = 0;
        std::uint32_t before = 0;
    };
    static std::uint32_t second_of(WallTime time) {
        return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::seconds(1));
    }

    Counts counts_;
};

// A new field, here or in a part that lies in the record, needs a place in Folds.
struct Process {
    static std::unique_ptr<Process> named(std::string_view name);
    static void* operator new(std::size_t bytes) = delete;
    static void operator delete(Process* process, std::destroying_delete_t /*tag*/);
    Process(const Process&) = delete;
    Process& operator=(const Process&) = delete;
    ~Process() = default;

    Instance instance;
    std::unique_ptr<Ties> ties;
    std::unique_ptr<Output> output;
    TimerSet timers;
    Producers producers;
    std::uint64_t events = 0;  // Since it last started.
    Rate rate;
    std::uint32_t place = 0;         // In the ProcessTable.
    std::uint32_t audited_size = 0;  // Of its state, when that was last measured.
    std::uint16_t tally = 0;         // Its type's place in ShardState::tallies, while it is running.
    std::uint8_t audit_shift = 0;    // Its state is audited whenever `events` is a multiple of two to this power.
    bool pressed : 1 = false;        // Takes no inputs and no timers.
    bool cannot_rest : 1 = false;    // Spares saving its state again only to find that. Never affects execution.

    [[nodiscard, gnu::always_inline]] std::string_view name() const {
        const char* const behind = reinterpret_cast<const char*>(this + 1);
        const auto length = static_cast<std::uint8_t>(*behind);
        if (length == long_name) [[unlikely]]
            return {behind + 1 + sizeof(std::size_t), word_at<std::size_t>(behind + 1)};
        return {behind + 1, length};
    }
    void save_state(Buffer& out) const { instance.save(name(), out); }

    // It is running, and has nothing but its record, its state and its timers. So nothing of it can expire.
    [[nodiscard]] bool is_plain() const { return instance && !ties && !output && producers.bytes() == 0; }

    [[nodiscard]] bool is_parked() const { return ties && ties->parked; }
    [[nodiscard]] bool awaits_deploy() const {
        return ties && ties->parked && ties->parked->why == Parked::Why::deploy;
    }
    // New events must wait behind the mail.
    [[nodiscard]] bool is_behind() const { return ties && (ties->parked || !ties->mail.empty()); }
    // It has taken inputs that have yet to run, while it was parked or had no time for them.
    [[nodiscard]] bool is_working_off_inputs() const { return ties && ties->inputs_in_mail != 0 && !ties->parked; }
    [[nodiscard]] bool has_only_inputs_in_mail() const {
        return is_working_off_inputs() && ties->inputs_in_mail == ties->mail.size();
    }
    [[nodiscard]] bool has_timer_to_fire(WallTime now) const {
        const std::optional<TimerKey> earliest = timers.earliest();
        return earliest && earliest->due <= now && !pressed && !is_behind();
    }
    [[nodiscard]] bool is_timers_turn() const { return ties && ties->timers_turn.has_come; }
    // If not, they fire in its turns or not at all, and `reconsider` puts it back into the shard's queue.
    [[nodiscard]] bool are_timers_queued() const { return !pressed && !is_behind() && !is_timers_turn(); }
    [[nodiscard]] bool has_slow_inputs() const { return ties && ties->paced.slow_inputs != 0; }
    [[nodiscard]] bool has_holds() const { return ties && !ties->holds.empty(); }
    [[nodiscard]] bool has_log() const { return ties && !ties->log.lines.empty(); }
    [[nodiscard]] bool has_deadlines() const { return timers.has_deadlines(); }
    [[nodiscard]] bool is_running() const { return instance || is_parked(); }
    // To a client, one whose first event has been put off has yet to start.
    [[nodiscard]] bool is_shown() const { return instance || (is_parked() && !awaits_deploy()); }
    // It is running, or has ended with mail left over, which may start it again.
    [[nodiscard]] bool is_alive() const { return instance || is_behind(); }
    // Nothing is left of it but its producers and its output.
    [[nodiscard]] bool has_ended() const { return !instance && !ties; }
    [[nodiscard]] RecordNumber latest_record() const { return output ? output->log.latest() : 0; }

private:
    static constexpr std::uint8_t long_name = 255;  // In place of a name's length, which then follows.

    Process() = default;
};

// The part behind the pointer, made if there is none.
template <class Part>
Part& ensure(std::unique_ptr<Part>& part) {
    if (!part) part = std::make_unique<Part>();
    return *part;
}

}  // namespace tandem::runtime
