// Processes that hold a secret, for the tests of erasure.
#pragma once

#include <ranges>

#include "gateway/dispatch/erase.hpp"
#include "simulation/cell.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {

inline constexpr std::size_t customers = 6;

inline std::string name_of_customer(std::size_t customer) {
    return cell_name(1000 + customer);
}
inline std::string secret_of(std::size_t customer) {
    return fmt::format("the secret of customer {}", customer);
}

inline bool holds(const Disk& disk, const std::string& secret) {
    const auto has_it = [&](ByteView bytes) { return bytes.find(secret) != ByteView::npos; };
    Buffer scratch;
    const auto is_in_entry = [&](const Disk::StoredEntry& stored) {
        return has_it(unpack_events(wire::decode<Entry>(stored.bytes).value().events, scratch).value());
    };
    return std::ranges::any_of(std::views::values(disk.shards), [&](const Disk::Files& files) {
        return (files.snapshot && has_it(*files.snapshot)) || std::ranges::any_of(files.entries, is_in_entry);
    });
}

inline void erase_customer(Cluster& cluster, std::size_t customer) {
    BoxId box = 0;
    while (cluster.host(box) == nullptr) ++box;
    GatewayThread& thread = cluster.host(box)->lane(0).gateway();
    std::optional<gateway::ErasedFromState> erased;
    thread.post_soon([&] {
        gateway::erase_from_state(thread.dispatcher().calls(), {name_of_customer(customer), ProducerId{1}},
                                  [&](const auto& result) { erased = result; });
    });
    ASSERT_TRUE(cluster.run_until([&] { return erased.has_value(); }));
    ASSERT_EQ(cluster.change(erased.value().purge), std::nullopt);
}

}  // namespace tandem::sim
