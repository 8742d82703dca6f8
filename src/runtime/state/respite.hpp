// An event that loops or overruns its memory costs a restart of the node, and the shard answers nobody until it has
// run its whole log again. A bug usually strikes many processes at once. So after every few such failures in a row, the
// shard takes a *respite*: it puts off the events that are like those, until it has served the others for a moment.
// In protocol 10 it does the same when the inputs of one process after another overrun their time, since a limit on one
// process's inputs is no help if each has only one.
#pragma once

#include <vector>

#include "protocol/entry.hpp"

namespace tandem::runtime {

struct Respite {
    enum class Phase : std::uint8_t {
        none,
        awaits_park,  // All that was logged while the shard stood still comes before that.
        awaits_tick,  // The primary serves again by then.
        serving,
        catching_up,  // After slow inputs, whose answers were not lost. It ends with the next Tick.
    };
    struct Suspect {
        wire::Fixed64 handler{};
        std::optional<wire::Fixed64> message;  // A hash, if the handler has failed on no other.
        friend bool operator==(const Suspect&, const Suspect&) = default;
    };

    Phase phase = Phase::none;
    WallTime until;  // The respite ends then, or else the row of failures does.
    Step last_failure;
    wire::Fixed64 last_process{};
    std::uint32_t failures = 0;
    std::vector<Suspect> suspects;

    // The process has parked on that message, by this verdict of the log.
    void on_failure(const event::Park& park, std::string_view process, ByteView message, WallTime now);
    // That input has had its process's inputs limited (protocol_10/overruns.hpp).
    void on_slow_input(std::string_view process, ByteView message, WallTime now);
    // The shard has come to the entry that has the verdict.
    void on_park(const event::Park& park);
    // True if that ends the respite.
    bool on_tick(WallTime now);
    // For a split's child, whose log will not have the verdict.
    void await_no_park();

    [[nodiscard]] bool lasts() const { return phase != Phase::none; }
    [[nodiscard]] bool covers(std::string_view process, ByteView message) const {
        return lasts() && is_suspect(process, message);
    }
    [[nodiscard]] WallTime next_tick(WallTime now) const;

    friend bool operator==(const Respite&, const Respite&) = default;

private:
    [[nodiscard]] bool is_suspect(std::string_view process, ByteView message) const;
    // True if that calls for a respite.
    bool count(std::string_view process, ByteView message, WallTime now);
};

}  // namespace tandem::runtime
