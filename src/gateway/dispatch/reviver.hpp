// Brings forward the shards that a recovery has set back. Each shard keeps its own copy of the cluster's module,
// consumers and tables, so one that has lost entries may have lost those too, and erasures as well. Every step may be
// repeated, by any gateway and by several at once. Does no I/O.
#pragma once

#include "gateway/dispatch/deployer.hpp"

namespace tandem {

class Reviver {
public:
    using GatherErasures = std::function<void(std::uint64_t map_version, const OnErasures&)>;

    // It must outlive its calls and changes, or those must never end.
    Reviver(Dispatcher& dispatcher, Deployer::ChangeMap change_map, GatherErasures gather_erasures)
        : dispatcher_(dispatcher), change_map_(std::move(change_map)), gather_erasures_(std::move(gather_erasures)) {}

    [[nodiscard]] bool has_work() const { return dispatcher_.map() && !dispatcher_.map()->later.set_back.empty(); }
    // Acts if `self` is the first box that serves. Call it regularly while there is work.
    void tend(BoxId self);

private:
    class Round;
    class Revival;

    Dispatcher& dispatcher_;
    Deployer::ChangeMap change_map_;
    GatherErasures gather_erasures_;
    std::weak_ptr<Round> round_;  // Lives for as long as any of its calls and changes.
};

}  // namespace tandem
