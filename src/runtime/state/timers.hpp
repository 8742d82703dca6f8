// A process's timers fire in the order of (due, id). Putting a timer off, as a watchdog does on every event,
// writes only to its process's record and allocates nothing.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/string.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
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
//
// The first few timers each have a *slot*. The keys of two lie in the set itself: a watchdog beside a repeating timer,
// say. All else lies in its *annex*, which sets with the same messages may share, and which is copied before a change.
class TimerSet {
    struct Annex;

public:
    static constexpr std::size_t slots = 3;

    // The annexes that a shard's sets are offered.
    class Annexes {
    public:
        // Those that no set has any more, whose messages may be of a process that has gone.
        void drop_unused();

    private:
        friend TimerSet;
        std::array<boost::intrusive_ptr<Annex>, 8> known_;
    };

    TimerSet() = default;
    TimerSet(TimerSet&&) = default;
    TimerSet& operator=(TimerSet&&) = default;
    ~TimerSet() = default;

    [[gnu::always_inline]] void add(TimerKey key, ByteView message) {
        last_id_ = key.id;
        for (std::size_t slot = 0; annex_ && slot < keys_.size(); ++slot) {
            if (keys_[slot].id != 0 || !same_bytes(annex_->messages[slot], message)) continue;
            keys_[slot] = key;
            return;
        }
        add_with_other_message(key, message);
    }
    [[nodiscard]] std::uint64_t last_id() const { return last_id_; }
    void skip_ids_to(std::uint64_t id) { last_id_ = id; }
    [[gnu::always_inline]] void cancel(std::uint64_t id) {
        if (keys_[0].id != id && keys_[1].id != id) return cancel_in_annex(id);
        keys_[keys_[0].id == id ? 0 : 1].id = 0;
    }
    [[nodiscard]] std::optional<TimerKey> earliest() const {
        if (!annex_) return std::nullopt;
        const TimerKey* first = annex_->more ? first_of_more() : nullptr;
        const auto consider = [&](const TimerKey& key) {
            if (key.id != 0 && (first == nullptr || key < *first)) first = &key;
        };
        consider(keys_[0]);
        consider(keys_[1]);
        consider(annex_->third);
        return first == nullptr ? std::nullopt : std::optional(*first);
    }
    // Empty if there is no such timer. Valid until the set changes.
    [[nodiscard]] ByteView message_of(std::uint64_t id) const;
    // Of a timer that exists, and is no deadline.
    void replace(std::uint64_t id, std::string message);
    // Removes the timer and returns its message.
    std::string take(TimerKey key);
    [[nodiscard, gnu::always_inline]] std::size_t size() const {
        if (!annex_) return 0;
        return (keys_[0].id != 0 ? 1 : 0) + (keys_[1].id != 0 ? 1 : 0) + (annex_->third.id != 0 ? 1 : 0) +
               (annex_->more ? annex_->more->due_by_id.size() : 0);
    }
    [[nodiscard]] bool empty() const { return size() == 0; }

    // Puts the timers that were set for a delay off by the steps of the clock since the last call. `stepped` is the
    // shard's sum of those. A step visits no process, so call this before a timer is added, released or fired.
    [[gnu::always_inline]] void follow_clock_steps(Duration stepped) {
        if (stepped != clock_stepped()) [[unlikely]]
            put_off_delays_to(stepped);
    }
    // Of a timer that exists and was set for a delay, as it will be once that has been called.
    [[nodiscard]] WallTime due_of(std::uint64_t id, Duration stepped) const;
    // For timers that come to a shard which has another sum.
    void rebase_clock_steps(Duration stepped) { own_annex().clock_stepped = stepped; }
    [[nodiscard]] Duration clock_stepped() const { return annex_ ? annex_->clock_stepped : Duration{}; }

    // A deadline (all/deadlines.hpp) can be cancelled, but is never the earliest timer until it is released.
    void add_deadline(TimerKey key, ByteView message);
    [[nodiscard]] bool has_deadlines() const { return more() != nullptr && !more()->deadlines.empty(); }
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

    // Calls `visit(key, message)` for each that is no deadline, in order of firing.
    void for_each_with_key(const auto& visit) const { in_order(visit); }

    // Calls `visit(message)` for each, in order of firing, and then for the deadlines.
    void for_each(const auto& visit) const {
        in_order([&](TimerKey /*key*/, ByteView message) { visit(message); });
        if (more() == nullptr) return;
        for (const auto& [key, message] : more()->deadlines) visit(message);
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

    // These three concern only memory. The first gives up the set's annex for one of those, or offers it there.
    void share_annex(Annexes& annexes);
    [[nodiscard]] bool has_own_annex() const { return annex_ && annex_->use_count() == 1; }
    [[nodiscard]] std::size_t own_annex_bytes() const;

    // The TimerQueue's rank of the process. It has a copy here, so that setting a later timer need not look there.
    std::uint64_t queued_rank = ~std::uint64_t{0};

private:
    friend class Folds;

    struct More {
        std::map<TimerKey, std::string> messages;
        boost::unordered_flat_map<std::uint64_t, WallTime> due_by_id;  // Of deadlines too.
        std::map<TimerKey, std::string> deadlines;
    };
    using Message = boost::container::string;  // It holds 22 bytes in 24, where the standard one holds 15 in 32.
    // One that has a third timer, or more, is never shared.
    struct Annex : boost::intrusive_ref_counter<Annex, boost::thread_unsafe_counter> {
        Duration clock_stepped{};
        TimerKey third;
        std::unique_ptr<More> more;
        std::array<Message, slots> messages;  // A free slot keeps its last, which its next timer is likely to have.
    };

    void add_with_other_message(TimerKey key, ByteView message);
    void cancel_in_annex(std::uint64_t id);
    void put_off_delays_to(Duration stepped);
    Annex& own_annex();
    More& own_more();
    [[nodiscard]] More* more() const { return annex_ ? annex_->more.get() : nullptr; }
    [[nodiscard]] const TimerKey* first_of_more() const;
    [[nodiscard]] bool could_use(const Annex& other) const;

    // These two are for a set that has an annex.
    [[nodiscard]] const TimerKey& key_in(std::size_t slot) const {
        return slot < keys_.size() ? keys_[slot] : annex_->third;
    }
    TimerKey& key_in(std::size_t slot) { return slot < keys_.size() ? keys_[slot] : annex_->third; }
    // Empty unless that timer has a slot. The id zero finds a free one.
    [[nodiscard]] std::optional<std::size_t> slot_of(std::uint64_t id) const;
    // Returns how many slots are taken.
    std::size_t sort_slots(std::array<std::uint8_t, slots>& sorted) const;

    // Calls `visit(key, message)` in order of firing, so that it does not show which have slots.
    void in_order(const auto& visit) const {
        if (!annex_) return;
        std::array<std::uint8_t, slots> sorted{};
        const std::size_t taken = sort_slots(sorted);
        std::size_t next = 0;
        const auto visit_slots_before = [&](const TimerKey* other) {
            for (; next != taken && (other == nullptr || key_in(sorted[next]) < *other); ++next)
                visit(key_in(sorted[next]), ByteView(annex_->messages[sorted[next]]));
        };
        if (annex_->more) {
            for (const auto& [key, message] : annex_->more->messages) {
                visit_slots_before(&key);
                visit(key, ByteView(message));
            }
        }
        visit_slots_before(nullptr);
    }

    std::array<TimerKey, 2> keys_;  // A slot is free if its id is 0.
    std::uint64_t last_id_ = 0;
    boost::intrusive_ptr<Annex> annex_;  // Set if there is any timer.
};

}  // namespace tandem::runtime
