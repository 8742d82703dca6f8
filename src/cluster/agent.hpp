// One box's share of the control plane, with no I/O: it watches other boxes, spreads maps, keeps the cluster's clock
// and, when it is this box's turn, proposes the next map. Frames, swaps and their answers may be lost, repeated, late
// or out of order: that costs time and nothing else.
//
// The shell hands in all that has arrived, then calls `tick`, and calls it again no later than the time it returns.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/buffer.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/lane_report.hpp"
#include "cluster/load.hpp"
#include "cluster/map/map.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

// No call may block, or call back into the agent before it returns.
class AgentShell {
public:
    virtual ~AgentShell() = default;

    // One whole frame for that box's `on_frame`. Open the link if need be, and drop the frame if that fails.
    // The box has just been heard, or is in `Agent::newest()` or, before there is a map, among the first `known_boxes`.
    virtual void send(BoxId to, ByteView frame) = 0;
    // One attempt to store `bytes` as `version`, if the store still holds `expected`. Pass what the store then holds
    // to `on_map`: these bytes if the swap won, the stored ones if it lost. After an error or a timeout do nothing,
    // except to use another seat next time: the agent retries by itself, so several attempts may be in flight.
    virtual void try_swap(std::uint64_t expected, std::uint64_t version, Blob bytes) = 0;
    // Make the map's bytes durable in place of the last, then call `on_journaled`. One at a time.
    virtual void journal(MapPtr map, Blob bytes) = 0;
    // Hand this map to the lanes and gateways. It is journaled and carries this host's incarnation. Versions rise,
    // but some may be skipped. None comes once the box has been removed.
    virtual void adopt(MapPtr map) = 0;
    // Ends a `request`. With no refusal, the change is in `Agent::newest()` and is saved. A refusal that starts with
    // "unknown" means that time ran out, and that the change may have been made, or may yet be.
    virtual void on_change_done(std::uint64_t id, std::optional<std::string> refusal) = 0;
    // That box has answered the `ping` with this stamp.
    virtual void on_pong(BoxId from, Instant stamp) = 0;
    // A line for the log, such as why a box is being taken down.
    virtual void note(std::string_view line) = 0;
};

struct AgentConfig {
    BoxId self = 0;
    std::uint64_t incarnation = 0;  // Random, not zero, and fresh at each start. Also seeds the agent's other draws.
    std::size_t known_boxes = 0;    // Boxes to look for until there is a map.
    ClusterTuning tuning;
    Equipment equipment{.protocol = newest_protocol};
};

class Agent {
public:
    Agent(const AgentConfig& config, AgentShell& shell, Instant now);
    Agent(const Agent&) = delete;
    Agent& operator=(const Agent&) = delete;
    ~Agent();

    void on_frame(BoxId from, ByteView frame, Instant now);
    // The link was reset, closed or refused.
    void on_link_broke(BoxId box, Instant now);
    void on_lane_report(LaneId lane, LaneReport report, Instant now);
    // About once a second.
    void on_usage(const BoxUsage& usage);
    // Whether this box has the modules that `newest` needs. Without them it is not admitted, and does not serve for
    // long.
    void on_modules(bool has_enough, Instant now);
    // A map that the store holds or once held: from this box's disk at start, a swap, a read or a founding.
    // The agent never founds the store. False if the bytes are damaged.
    bool on_map(ByteView bytes, Instant now);
    void on_journaled(Instant now);
    // Asks the coordinator for a change, and returns the id that `on_change_done` will name within ten seconds.
    std::uint64_t request(const change::Any& change, Instant now, ChangeTerms terms = {});
    void ping(BoxId box, Instant stamp);
    // Ignores maps of earlier foundings, so that `newest` stays as it is while a fresh store is founded. Zero ends it.
    void fence(std::uint32_t founding);

    // `wall` is this box's own clock. Cheap when nothing is due.
    Instant tick(Instant now, WallTime wall);

    // The newest map seen, whether or not it is journaled or adopted. Null at first.
    [[nodiscard]] const MapPtr& newest() const;
    // Whether a version that `newest` has had is on three disks that a founding would wait for.
    [[nodiscard]] bool is_saved(std::uint64_t version) const;
    // The cluster's time is `WallTime(now.time_since_epoch() + clock_offset())`. It can step back a little.
    [[nodiscard]] Duration clock_offset() const;
    // As ClockReading::stepped.
    [[nodiscard]] Duration clock_stepped() const;
    // Whether clients do well to use this box. If not, because it is out of touch or down, it must send them away.
    [[nodiscard]] bool may_serve(Instant now) const;
    // Until then, `newest` has every change of tokens that has been confirmed. At most a second ahead.
    [[nodiscard]] Instant current_until() const;
    // Whether a majority of boxes has been heard of in the last second.
    [[nodiscard]] bool in_touch(Instant now) const;
    // Whether that box has been heard of in the last second, directly or through others.
    [[nodiscard]] bool hears_of(BoxId box, Instant now) const;
    // The box that this one takes for the coordinator.
    [[nodiscard]] std::optional<BoxId> coordinator() const;

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace tandem
