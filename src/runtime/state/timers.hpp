// A process's timers fire in the order of (due, id). Putting a timer off, as a watchdog does on every event,
// touches only its process's own TimerSet and allocates nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

struct Process;

struct TimerKey {
    WallTime due;
    std::uint64_t id = 0;  // Never zero.

    static TimerKey last_at(WallTime time) { return {time, ~std::uint64_t{0}}; }
    friend auto operator<=>(const TimerKey&, const TimerKey&) = default;
};

// Random bits as an id, which is not zero and leaves room to count on below 2^53, where JavaScript's numbers end.
inline std::uint64_t short_id(std::uint64_t bits) {
    return (bits >> 12U) + 1;
}

// One process's timers. Their ids count up from a random one, which is drawn anew whenever the set has been empty. So
// an id is not taken for one of another process or life, and does not depend on other processes.
class TimerSet {
public:
    void add(TimerKey key, ByteView message);
    [[nodiscard]] std::uint64_t last_id() const { return last_id_; }
    void skip_ids_to(std::uint64_t id) { last_id_ = id; }
    void cancel(std::uint64_t id);
    [[nodiscard]] std::optional<TimerKey> earliest() const;
    // Empty if there is no such timer.
    [[nodiscard]] ByteView message_of(std::uint64_t id) const;
    // Of a timer that exists, and is no deadline.
    void replace(std::uint64_t id, std::string message);
    // Removes the timer and returns its message.
    std::string take(TimerKey key);
    [[nodiscard]] std::size_t size() const { return (only_.id != 0 ? 1 : 0) + (more_ ? more_->due_by_id.size() : 0); }

    // A deadline (all/deadlines.hpp) can be cancelled, but is never the earliest timer until it is released.
    void add_deadline(TimerKey key, ByteView message);
    [[nodiscard]] bool has_deadlines() const { return more_ && !more_->deadlines.empty(); }
    [[nodiscard]] std::optional<WallTime> deadline_after(WallTime time) const;
    void release_deadlines(WallTime through);
    void save_deadlines(Buffer& out) const;
    void load_deadlines(wire::Reader& in);

    // It has no timers, and the TimerQueue does not refer to its process.
    [[nodiscard]] bool is_unused() const { return size() == 0 && queued_as_.id == 0; }
    // Calls `visit(message)` for each, in order of firing but for one.
    void for_each(const auto& visit) const {
        if (only_.id != 0) visit(only_message_);
        if (!more_) return;
        for (const auto& [key, message] : more_->messages) visit(message);
        for (const auto& [key, message] : more_->deadlines) visit(message);
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    friend class TimerQueue;

    struct More {
        std::map<TimerKey, std::string> messages;
        boost::unordered_flat_map<std::uint64_t, WallTime> due_by_id;  // Of deadlines too.
        std::map<TimerKey, std::string> deadlines;
    };

    TimerKey only_;  // Most processes have one timer at a time. Free if the id is 0.
    std::uint64_t last_id_ = 0;
    std::string only_message_;
    std::unique_ptr<More> more_;
    TimerKey queued_as_;  // The id is 0 while the process is not in the TimerQueue.
};

// The processes that have timers, each once. A process's key may be earlier than its earliest timer, and is put right
// only when it comes to the front. So keys depend on history, but the order of firing does not.
class TimerQueue {
public:
    // Makes sure that the process comes up no later than its earliest timer.
    void enqueue(Process& process);
    void remove(Process& process);
    // For a split: takes those processes out, into a queue of their own.
    TimerQueue take_if(const std::function<bool(const Process&)>& leaves);
    // Takes the process with the shard's earliest timer out of the queue. Null if that timer comes after `last`.
    Process* take_due(TimerKey last);
    // A `last` that lets at most that many processes through. Empty if the queue has no more. To be quick, it may leave
    // out timers that are due after `horizon`.
    [[nodiscard]] std::optional<TimerKey> cut(std::size_t most, WallTime horizon) const;
    [[nodiscard]] std::uint64_t insertions() const { return insertions_; }
    // No timer is due before this.
    [[nodiscard]] WallTime next_due() const { return next_due_; }

private:
    void note_front() { next_due_ = queue_.empty() ? WallTime::max() : queue_.begin()->first.due; }

    // A restore can bring two timers of 0.4.0 together whose keys were unique only within their shards.
    using Queued = std::pair<TimerKey, Process*>;
    struct ByKeyThenName {
        bool operator()(const Queued& one, const Queued& other) const;
    };

    WallTime next_due_ = WallTime::max();  // Asked for after every entry, and the tree is rarely in the cache.
    std::uint64_t insertions_ = 0;
    std::set<Queued, ByKeyThenName> queue_;
};

}  // namespace tandem::runtime
