// Runs a node on orders that a target has made, and compares the states that come of them.
#pragma once

#include "runtime/rig.hpp"
#include "targets.hpp"

namespace tandem::fuzz {

class FedNode {
public:
    explicit FedNode(const ModuleSource& modules, const ColdOptions& cold = {})
        : node_({.shard_count = rig::shard_count,
                 .first_module = rig::first_version,
                 .modules = modules,
                 .shelf = &shelf_,
                 .cold = cold}) {}

    void load(ShardId shard, ByteView snapshot) {
        const BinPtr bin = shelf_.shelve(snapshot);
        obey(frames_of<to_node::Any>(to_node::Load{.shard = shard, .snapshot = bin->contents()}));
    }

    // Calls `hear` for each report of its type.
    void obey(ByteView orders, const auto&... hear) {
        Buffer reports;
        node_.receive(orders, reports);
        while (node_.has_backlog()) node_.work(reports);
        wire::for_each_frame<from_node::Any>(reports.view(), wire::Overloaded{hear..., [](const auto&) {}});
    }

    // Empty if the node has given up on the shard.
    std::optional<std::string> snapshot(ShardId shard) {
        const BinPtr& bin = bins_.emplace_back(shelf_.take_bin());
        std::optional<std::string> taken;
        obey(frames_of<to_node::Any>(to_node::TakeSnapshot{.shard = shard, .bin = bin->number()}),
             [&](const from_node::Snapshot&) { taken = bin->view(); });
        return taken;
    }

private:
    HeapShelf shelf_;
    std::vector<BinPtr> bins_;  // A snapshot that is put off keeps its own.
    NodeCore node_;
};

inline std::optional<std::string> snapshot_after(ByteView start, ByteView orders, const ModuleSource& modules,
                                                 ShardId shard = 0, const ColdOptions& cold = {}) {
    FedNode node(modules, cold);
    node.load(shard, start);
    node.obey(orders);
    return node.snapshot(shard);
}

inline std::string order_to_execute(std::uint64_t index, ByteView events, ShardId shard = 0, Duration later = {}) {
    return frames_of<to_node::Any>(to_node::Execute{entry_of(index, events, shard, later)});
}

inline std::string begin_upgraded() {
    return frames_of<event::Any>(event::Begin{}, event::UseProtocol{newest_protocol});
}

inline ColdOptions all_cold() {
    return {.memory_bytes = 0, .run_bytes = 64};
}

// A primary and a backup end in the same state, which loads. False if both give up. The backup must not be cold if the
// orders bring saved states, since it would keep a needlessly long spelling of a number that the primary shortens.
inline bool copies_agree(const std::string& orders, const ModuleSource& modules, ShardId shard = 0,
                         const ColdOptions& backup = all_cold()) {
    const auto state = snapshot_after("", frames_of<to_node::Any>(to_node::Lead{shard}) + orders, modules, shard);
    TANDEM_CHECK(state == snapshot_after("", orders, modules, shard, backup));
    TANDEM_CHECK(!state || snapshot_after(*state, "", modules, shard));
    return state.has_value();
}

// Under the newest protocol. Each request has an entry of its own and time passes, so timers fire and processes rest.
inline std::string orders_for_requests(wire::Reader& requests) {
    constexpr std::chrono::seconds between_entries{1};
    std::string orders = order_to_execute(1, begin_upgraded());
    for (std::uint32_t index = 2; !requests.done(); ++index) {
        const event::Request request{{}, index, requests.get<ByteView>()};
        orders += order_to_execute(index, frames_of<event::Any>(request, event::Tick{}), 0, index * between_entries);
    }
    return orders;
}

inline bool copies_agree_on_requests(ByteView input, const ModuleSource& modules) {
    wire::Reader requests(input);
    return copies_agree(orders_for_requests(requests), modules) && requests.ok();
}

}  // namespace tandem::fuzz
