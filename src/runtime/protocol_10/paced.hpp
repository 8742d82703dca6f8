// What the rules of protocol 10 (rules.hpp) keep in a shard's state. From protocol 11 on it all has its defaults, but
// for what was left at the upgrade, which is cleared when the process is next touched.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/ids.hpp"

namespace tandem::runtime::protocol_10 {

// A slow process gets two thirds of a core at most, so that a copy that has fallen behind can catch up.
inline constexpr Duration slice_time = std::chrono::milliseconds(10);
inline constexpr Duration slice_period = std::chrono::milliseconds(15);
inline constexpr Duration slice_arrears = std::chrono::milliseconds(250);
// So many events in a second, beyond twice those of the second before, put a process on trial (pacing.hpp).
inline constexpr std::uint32_t surge_events = 256;
// Between two Ticks, a process that is paced or on trial takes this many slices of inputs, or else this many inputs.
inline constexpr std::uint32_t input_slices_per_tick = 10;
inline constexpr std::uint32_t least_inputs_per_tick = 64;

struct Paced {
    std::uint32_t slice = 0;  // How many messages it may handle before `slice_ends`. Zero: any number.
    std::uint32_t slice_used = 0;
    WallTime slice_ends;
    bool on_trial = false;
    std::uint32_t slow_inputs = 0;        // How many it takes for each Tick, since they have overrun. A Pace ends this.
    std::uint32_t inputs_since_tick = 0;  // Counted only while they are limited.

    void begin_slice(WallTime now) {
        slice_used = 0;
        slice_ends = now + slice_period;
    }
    // A Tick shows that the node has caught up, so it may begin a slice in every period. Other events begin one only in
    // every second period, which leaves a late node time to catch up. Slices that a process has missed meanwhile are
    // made up for, as far back as `slice_arrears`.
    bool try_next_slice(WallTime now, bool in_tick) {
        if (now >= slice_ends + slice_period) {
            slice_used = 0;
            slice_ends = std::max(slice_ends, now - slice_arrears) + 2 * slice_period;
        } else if (in_tick && now >= slice_ends) {
            begin_slice(now);
        }
        return !has_used_slice();
    }
    [[nodiscard]] bool has_used_slice() const { return slice != 0 && slice_used >= slice; }
    [[nodiscard]] bool is_held_back() const { return slice != 0 || on_trial; }
    [[nodiscard]] bool limits_inputs() const { return is_held_back() || slow_inputs != 0; }
    [[nodiscard]] std::uint32_t inputs_per_tick() const {
        if (slow_inputs != 0) return slow_inputs;
        return std::max(least_inputs_per_tick, input_slices_per_tick * slice);
    }
    [[nodiscard]] bool has_had_its_inputs() const { return limits_inputs() && inputs_since_tick >= inputs_per_tick(); }
    // It asks early, so that inputs which trickle in never have to wait.
    [[nodiscard]] bool needs_tick_at_once(bool is_parked) const {
        return (on_trial && !is_parked) || 2 * inputs_since_tick >= inputs_per_tick();
    }
};

// A flood of cheap letters or inputs would have one entry hand out a whole large broadcast. So each Tick says how many
// may do so until the next. Beyond that the broadcast becomes mail, which Ticks work off within their time.
struct EarlyBroadcasts {
    static constexpr std::uint32_t least_allowed = 32;

    std::uint32_t allowed = 0;  // Or `least_allowed`, if that is more.
    std::uint32_t by_letters = 0;
    std::uint32_t by_inputs = 0;
    friend bool operator==(const EarlyBroadcasts&, const EarlyBroadcasts&) = default;
};

}  // namespace tandem::runtime::protocol_10
