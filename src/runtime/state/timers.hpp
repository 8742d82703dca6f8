// Timers fire in the order of (due, id) across a shard. Putting a timer off, as a watchdog does on every event,
// touches only its process's own TimerSet and allocates nothing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

struct Process;

struct TimerKey {
    WallTime due;
    std::uint64_t id = 0;  // From 1, and never reused in a shard.
    friend auto operator<=>(const TimerKey&, const TimerKey&) = default;
};

// One process's timers.
class TimerSet {
public:
    void add(TimerKey key, ByteView message);
    void cancel(std::uint64_t id);
    [[nodiscard]] std::optional<TimerKey> earliest() const;
    // Removes the timer and returns its message.
    std::string take(TimerKey key);
    [[nodiscard]] std::size_t size() const { return (only_.id != 0 ? 1 : 0) + (more_ ? more_->messages.size() : 0); }
    // It has no timers, and the TimerQueue does not refer to its process.
    [[nodiscard]] bool is_unused() const { return size() == 0 && queued_as_.id == 0; }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    friend class TimerQueue;

    struct More {
        std::map<TimerKey, std::string> messages;
        boost::unordered_flat_map<std::uint64_t, WallTime> due_by_id;
    };

    TimerKey only_;  // Most processes have one timer at a time. Free if the id is 0.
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
    // Takes the process with the shard's earliest due timer out of the queue. Null if no timer is due.
    Process* take_due(WallTime now);
    // No timer is due before this.
    [[nodiscard]] WallTime next_due() const { return next_due_; }

private:
    void note_front() { next_due_ = queue_.empty() ? WallTime::max() : queue_.begin()->first.due; }

    WallTime next_due_ = WallTime::max();  // Asked for after every entry, and the tree is rarely in the cache.
    std::map<TimerKey, Process*> queue_;
};

}  // namespace tandem::runtime
