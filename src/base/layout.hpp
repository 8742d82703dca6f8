// Which shard owns which names. A name hashes to a *point*, and a shard owns one range of points. The first shards have
// equal ranges, and every later one has taken over the upper part of another's.
#pragma once

#include <limits>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

constexpr std::uint32_t most_shards = 65536;

struct Range {
    std::uint64_t from = 0;
    std::uint64_t to = 0;  // Just past its last point.

    [[nodiscard]] bool contains(Point point) const { return from <= point && point < to; }
    [[nodiscard]] bool overlaps(Range other) const { return from < other.to && other.from < to; }
    [[nodiscard]] std::uint64_t width() const { return to - from; }
};

inline constexpr Range all_points{0, std::uint64_t{std::numeric_limits<Point>::max()} + 1};

// The shard with the next id takes over its parent's points from `at` on.
struct Split {
    ShardId parent = 0;
    Point at = 0;
    friend bool operator==(const Split&, const Split&) = default;
};
using Splits = std::vector<Split>;

// Names a shard's range: the id of the latest child that took part in changing it, or zero. Whatever is sent to a shard
// bears the edition that its sender knew, and a shard takes only what bears its own.
using Edition = ShardId;

// A shard asks to be split, while its range is still that edition.
struct SplitWish {
    Edition edition = 0;
    Point at = 0;
    friend bool operator==(const SplitWish&, const SplitWish&) = default;
};

class Layout {
public:
    // It stops before a split that is not within its parent's range, which shows in `splits`.
    explicit Layout(std::uint32_t first_count, const Splits& splits = {});
    Layout() = default;

    [[nodiscard]] std::uint32_t size() const { return first_count_ + static_cast<std::uint32_t>(splits_.size()); }
    [[nodiscard]] std::uint32_t first_count() const { return first_count_; }
    [[nodiscard]] const Splits& splits() const { return splits_; }

    [[nodiscard]] ShardId shard_at(Point point) const {
        if (splits_.empty()) return first_shard_at(point, first_count_);
        std::uint32_t place = guide_[first_shard_at(point, guide_.size())];
        while (in_order_[place].last < point) ++place;
        return in_order_[place].shard;
    }
    [[nodiscard]] ShardId shard_of(std::string_view process) const { return shard_at(point_of(process)); }
    [[nodiscard]] Range range_of(ShardId shard) const;
    [[nodiscard]] Edition edition_of(ShardId shard) const { return shard < editions_.size() ? editions_[shard] : 0; }
    // The shards that now share what this one owned while there were `size_then`. It comes first itself.
    [[nodiscard]] std::vector<ShardId> heirs_of(ShardId shard, std::uint32_t size_then) const;

private:
    struct Owner {
        Point last = 0;
        ShardId shard = 0;
    };

    std::uint32_t first_count_ = 1;
    Splits splits_;
    // These are empty without a split.
    std::vector<Range> ranges_;
    std::vector<Edition> editions_;
    std::vector<Owner> in_order_;
    std::vector<std::uint32_t> guide_;  // For each of some equal ranges, the place of its first point's owner.
};

}  // namespace tandem
