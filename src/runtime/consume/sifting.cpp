#include "runtime/consume/sifting.hpp"

#include "base/hash.hpp"
#include "runtime/consume/parts.hpp"

namespace tandem::runtime {

void sift_backlog(BlockSite site, Consumer& consumer, const AcknowledgedParts& parts) {
    constexpr std::size_t blocks_at_once = 4;
    const StreamPosition limit = furthest_acknowledged_in(parts, all_points);
    Backlog& backlog = consumer.backlog;
    if (backlog.records() == 0 || backlog.oldest() > limit.stamp) return;

    const auto& blocks = backlog.blocks();
    const auto at_limit = std::ranges::lower_bound(blocks, limit, {}, [](const BlockPtr& each) { return each->last; });
    const std::size_t runs = static_cast<std::size_t>(at_limit - blocks.begin()) / blocks_at_once + 1;
    // The entry picks one, so that no cursor has to outlast snapshots and splits.
    const std::size_t run = hash64({}, static_cast<std::uint64_t>(site.entry)) % runs;
    StreamPosition last_dropped;
    backlog.drop_among(site, run * blocks_at_once, blocks_at_once, [&](StreamPosition record) {
        if (record > acknowledged_in(parts, {record.point, record.point + 1ULL})) return false;
        last_dropped = record;
        return true;
    });
    // Such a stream of the whole learns what it has lost as if its lease had run out. To raise its position would make
    // one that is still opening pass over the records that have stayed.
    std::erase_if(consumer.life.streams,
                  [&](const ConsumerLife::Stream& each) { return each.delivered < last_dropped; });
}

}  // namespace tandem::runtime
