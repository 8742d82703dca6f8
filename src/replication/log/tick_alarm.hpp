// When a primary logs the Tick that its node has asked for. Ticks make work, so they are held back with the inputs
// while the shard is overloaded. They are never stopped for a lag, though, which may last as long as a whole replay.
#pragma once

#include "replication/log/admission.hpp"
#include "replication/log/replica.hpp"

namespace tandem {

class TickAlarm {
public:
    TickAlarm(LaneContext& lane, const Replica& replica) : lane_(lane), replica_(replica) {}

    void on(const from_node::Wake& wake);
    // Call it again if the shard's clock has run ahead of the cluster's.
    void aim();
    // One of the shard's alarms in the lane has come due. True if a Tick is then owed.
    [[nodiscard]] bool ring();
    // Another event is about to be logged. True if that makes a Tick owed, which had waited for such company.
    [[nodiscard]] bool ring_early() { return !is_owed_ && wake_at_ <= replica_.time() && (is_owed_ = true); }
    // The Tick that is owed, if it may pass. It must be logged at once, in the entry `open` or the next.
    [[nodiscard]] std::optional<event::Tick> take(Admission::Door door, LogIndex open);
    [[nodiscard]] bool is_owed() const { return is_owed_; }
    // For an owed Tick that could not pass.
    void snooze() { set(lane_.wall + lane_.tuning.sweep_interval); }
    void on_executed(LogIndex through);

private:
    struct Logged {
        LogIndex entry{};
        Instant at;
    };

    void set(WallTime at);

    LaneContext& lane_;
    const Replica& replica_;
    WallTime wake_at_ = WallTime::max();
    WallTime latest_;
    WallTime alarm_at_ = WallTime::max();
    std::string agenda_;
    bool is_owed_ = false;
    std::optional<Logged> unrun_;
    Instant trickle_at_;  // From then on a Tick passes a door that is ajar.
};

}  // namespace tandem
