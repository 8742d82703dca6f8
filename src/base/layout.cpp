#include "base/layout.hpp"

#include <algorithm>

namespace tandem {
namespace {

// The inverse of first_shard_at.
Range equal_range(std::uint64_t place, std::uint64_t count) {
    const auto start = [count](std::uint64_t of) { return ((of << 32U) + count - 1) / count; };
    return {start(place), start(place + 1)};
}

}  // namespace

Layout::Layout(std::uint32_t first_count, const Splits& splits) : first_count_(first_count) {
    if (splits.empty()) return;
    for (ShardId shard = 0; shard < first_count; ++shard) ranges_.push_back(equal_range(shard, first_count));
    editions_.resize(first_count);
    for (const Split& split : splits) {
        if (split.parent >= size()) break;
        const Range whole = ranges_[split.parent];
        if (split.at == whole.from || !whole.contains(split.at)) break;
        ranges_[split.parent].to = split.at;
        ranges_.push_back({split.at, whole.to});
        editions_[split.parent] = size();
        editions_.push_back(size());
        splits_.push_back(split);
    }
    for (ShardId shard = 0; shard < size(); ++shard)
        in_order_.push_back({static_cast<Point>(ranges_[shard].to - 1), shard});
    std::ranges::sort(in_order_, {}, &Owner::last);
    guide_.resize(std::size_t{2} * size());
    for (std::uint32_t part = 0, place = 0; part < guide_.size(); ++part) {
        while (in_order_[place].last < equal_range(part, guide_.size()).from) ++place;
        guide_[part] = place;
    }
}

Range Layout::range_of(ShardId shard) const {
    return ranges_.empty() ? equal_range(shard, first_count_) : ranges_[shard];
}

std::vector<ShardId> Layout::heirs_of(ShardId shard, std::uint32_t size_then) const {
    std::vector<ShardId> heirs{shard};
    for (ShardId child = size_then; child < size(); ++child) {
        if (std::ranges::count(heirs, splits_[child - first_count_].parent) > 0) heirs.push_back(child);
    }
    return heirs;
}

}  // namespace tandem
