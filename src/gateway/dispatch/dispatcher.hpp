// A gateway without its sockets: it hides failovers from the calls and feeds that clients make. Frames, maps and the
// time go in; frames for the lane come out. The daemon and the simulator run this same code.
#pragma once

#include "gateway/dispatch/backlog_reader.hpp"
#include "gateway/dispatch/calls.hpp"
#include "gateway/dispatch/client_history.hpp"
#include "gateway/dispatch/feeds.hpp"
#include "gateway/dispatch/late_purges.hpp"
#include "gateway/dispatch/service_caller.hpp"

namespace tandem {

class Dispatcher {
public:
    // `first_id` must come from `first_request_id`.
    Dispatcher(std::uint32_t shard_count, RequestId first_id, CallLimits limits = {})
        : calls_(shard_count, first_id, limits), feeds_(calls_) {}

    Calls& calls() { return calls_; }
    [[nodiscard]] const Calls& calls() const { return calls_; }
    Feeds& feeds() { return feeds_; }
    ClientHistory& history() { return history_; }
    LatePurges& late_purges() { return late_purges_; }
    ServiceCallers& service_callers() { return service_callers_; }
    // Starts it, and keeps it going until it is stopped.
    void add(std::shared_ptr<BacklogReader> reader);
    [[nodiscard]] std::size_t backlog_readers() const { return backlog_readers_.size(); }
    [[nodiscard]] const MapPtr& map() const { return map_; }  // Null until the first.
    // Frames of from_gateway::Any. The owner takes them and clears the buffer.
    Buffer& outbox() {
        feeds_.grant_turns();
        return calls_.outbox();
    }

    // Before anything else in each turn.
    void set_time(Instant now) { calls_.set_time(now); }
    // Frames of to_gateway::Any.
    void deliver(ByteView frames);
    void set_map(MapPtr map);
    // Acts on timeouts and renews leases.
    void tick();
    // How soon `tick` is next wanted. Empty while there is nothing to wait for.
    [[nodiscard]] std::optional<Duration> tick_interval() const;
    // It is told of a shard's module just before each answer that names one.
    void set_on_switched(std::function<void(const answer::Switched&)> tell) { on_switched_ = std::move(tell); }

private:
    void recover(ShardId shard);

    MapPtr map_;
    std::vector<RequestId> answer_ids_;  // Of the frames that are being delivered.
    Calls calls_;
    Feeds feeds_;
    ClientHistory history_{calls_};
    LatePurges late_purges_;
    ServiceCallers service_callers_{calls_};
    std::vector<std::shared_ptr<BacklogReader>> backlog_readers_;
    std::function<void(const answer::Switched&)> on_switched_ = [](const answer::Switched& /*unheeded*/) {};
};

}  // namespace tandem
