// A process's timers fire in the order of (due, id). Putting a timer off, as a watchdog does on every event,
// touches only its process's own TimerSet and allocates nothing.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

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

// For a sum of the clock's steps that was read from somewhere, so that no time overflows.
inline Duration credible_steps(Duration stepped) {
    return std::clamp<Duration>(stepped, {}, std::chrono::years(10'000));
}

// One process's timers. Their ids count up from a random one, which is drawn anew whenever the set has been empty. So
// an id is not taken for one of another process or life, and does not depend on other processes.
class TimerSet {
public:
    // So many take no further memory: a watchdog beside a repeating timer, say.
    static constexpr std::size_t held_inline = 2;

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
    [[nodiscard]] std::size_t size() const {
        return (keys_[0].id != 0 ? 1 : 0) + (keys_[1].id != 0 ? 1 : 0) + (more_ ? more_->due_by_id.size() : 0);
    }

    // Puts the timers that were set for a delay off by the steps of the clock since the last call. `stepped` is the
    // shard's sum of those. A step visits no process, so call this before a timer is added, released or fired.
    void follow_clock_steps(Duration stepped) {
        if (stepped != clock_stepped_) [[unlikely]]
            put_off_delays(stepped - std::exchange(clock_stepped_, stepped));
    }
    // Of a timer that exists and was set for a delay, as it will be once that has been called.
    [[nodiscard]] WallTime due_of(std::uint64_t id, Duration stepped) const;
    // For timers that come to a shard which has another sum.
    void rebase_clock_steps(Duration stepped) { clock_stepped_ = stepped; }
    [[nodiscard]] Duration clock_stepped() const { return clock_stepped_; }

    // A deadline (all/deadlines.hpp) can be cancelled, but is never the earliest timer until it is released.
    void add_deadline(TimerKey key, ByteView message);
    [[nodiscard]] bool has_deadlines() const { return more_ && !more_->deadlines.empty(); }
    [[nodiscard]] std::optional<WallTime> deadline_after(WallTime time) const;
    void release_deadlines(WallTime through);
    void save_deadlines(Buffer& out) const;
    void load_deadlines(wire::Reader& in);

    // The earliest for which `is_wanted(message)`.
    [[nodiscard]] std::optional<TimerKey> find_if(const auto& is_wanted) const {
        std::optional<TimerKey> found;
        in_order([&](TimerKey key, ByteView message) {
            if (!found && is_wanted(message)) found = key;
        });
        return found;
    }

    // Calls `visit(message)` for each, in order of firing, and then for the deadlines.
    void for_each(const auto& visit) const {
        in_order([&](TimerKey /*key*/, ByteView message) { visit(message); });
        if (!more_) return;
        for (const auto& [key, message] : more_->deadlines) visit(message);
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

    // The TimerQueue's rank of the process. It has a copy here, so that setting a later timer need not look there.
    std::uint64_t queued_rank = ~std::uint64_t{0};

private:
    struct More {
        std::map<TimerKey, std::string> messages;
        boost::unordered_flat_map<std::uint64_t, WallTime> due_by_id;  // Of deadlines too.
        std::map<TimerKey, std::string> deadlines;
    };

    void put_off_delays(Duration by);

    // Empty unless that timer is held inline.
    [[nodiscard]] std::optional<std::size_t> inline_place_of(std::uint64_t id) const {
        if (keys_[0].id == id) return 0;
        return keys_[1].id == id ? std::optional<std::size_t>(1) : std::nullopt;
    }

    // Calls `visit(key, message)` in order of firing, so that it does not show which are held inline.
    void in_order(const auto& visit) const {
        std::size_t place = keys_[1] < keys_[0] ? 1 : 0;
        std::size_t left = held_inline;
        const auto visit_inline_before = [&](const TimerKey* other) {
            for (; left != 0 && (keys_[place].id == 0 || other == nullptr || keys_[place] < *other); --left) {
                if (keys_[place].id != 0) visit(keys_[place], ByteView(messages_[place]));
                place = 1 - place;
            }
        };
        if (more_) {
            for (const auto& [key, message] : more_->messages) {
                visit_inline_before(&key);
                visit(key, ByteView(message));
            }
        }
        visit_inline_before(nullptr);
    }

    std::array<TimerKey, held_inline> keys_;  // Free if the id is 0.
    std::uint64_t last_id_ = 0;
    std::unique_ptr<More> more_;
    Duration clock_stepped_{};
    std::array<std::string, held_inline> messages_;
};

}  // namespace tandem::runtime
