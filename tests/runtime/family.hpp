// A parent and its child on one node, stepped by hand, for what a split does to their states.
#pragma once

#include "runtime/execute/execution.hpp"
#include "runtime/rig.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/half.hpp"

namespace tandem::rig {

struct Family {
    static constexpr ShardId child_id = shard_count;

    // The parent is shard 0, loaded from that snapshot.
    Family(ByteView snapshot, Position position, WallTime time, const ColdOptions& cold = {},
           bool checks_indexes = true)
        : now(time),
          workspace(NodeOptions{.shard_count = shard_count,
                                .first_module = first_version,
                                .modules = test_module,
                                .cold = cold,
                                .checks_indexes = checks_indexes}) {
        parent.position = position;
        runtime::load_snapshot(parent, snapshot, workspace);
        child.id = child_id;
        log(child, event::UseProtocol{newest_protocol});
    }

    // Returns the outputs.
    std::string log(runtime::ShardState& shard, const auto& event) {
        Buffer events;
        Buffer outputs;
        wire::put_frame<event::Any>(events, event);
        runtime::Turn turn{shard, workspace, &outputs};
        runtime::execute(turn, {shard.id, {shard.position.term, shard.position.index + 1}, {}, now, events.view()});
        return std::string(outputs.view());
    }

    static Splits halving() { return {{0, static_cast<Point>(Layout(shard_count).range_of(0).to / 2)}}; }

    void divide() { log(parent, event::SplitInPlace{child_id, 0, halving()}); }
    void inherit() {
        workspace.bequeathed[child_id] = std::move(parent.splitting->half);
        log(child, event::Inherit{parent.position});
    }

    WallTime now;
    runtime::Workspace workspace;
    runtime::ShardState parent;
    runtime::ShardState child;
};

inline answer::Any last_answer_in(ByteView outputs) {
    answer::Any last;
    const auto on_answer = [&](const output::Answer& answer) {
        wire::for_each_frame<answer::Any>(answer.payload, [&](auto kind) { last = kind; });
    };
    wire::for_each_frame<output::Any>(outputs, wire::Overloaded{on_answer, [](const auto& /*other*/) {}});
    return last;
}

}  // namespace tandem::rig
