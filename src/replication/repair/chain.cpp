#include "replication/repair/chain.hpp"

#include <algorithm>
#include <map>

namespace tandem {
namespace {

// Every position that can be reached from a snapshot or from the shard's beginning.
class Reachable {
public:
    explicit Reachable(std::span<const Holdings> disks) {
        snapshots_[Position{}] = {};
        std::vector<Link> all;
        for (const Holdings& disk : disks) {
            if (disk.snapshot_position != Position{}) snapshots_[disk.snapshot_position] = disk.snapshot;
            for_each_entry(disk.entries, [&](const Entry& entry, ByteView bytes) {
                all.push_back({entry.position, {entry.previous_term, entry.position.index - 1}, bytes});
            });
        }
        // A predecessor sorts before its entry, so one pass decides them all.
        std::ranges::sort(all, {}, &Link::position);
        for (const Link& link : all) {
            const bool repeat = !links_.empty() && links_.back().position == link.position;
            if (!repeat && contains(link.previous)) links_.push_back(link);
        }
    }

    [[nodiscard]] Position furthest() const {
        return std::max(snapshots_.rbegin()->first, links_.empty() ? Position{} : links_.back().position);
    }

    [[nodiscard]] bool contains(Position position) const {
        return find(position) != nullptr || snapshots_.contains(position);
    }

    [[nodiscard]] std::optional<Chain> chain_to(Position end) const {
        Chain chain{.start = end, .end = end};
        while (!snapshots_.contains(chain.start)) {
            const Link* link = find(chain.start);
            if (link == nullptr) return std::nullopt;
            chain.entries.push_back(link->bytes);
            chain.start = link->previous;
        }
        chain.snapshot = snapshots_.at(chain.start);
        std::ranges::reverse(chain.entries);
        return chain;
    }

private:
    struct Link {
        Position position;
        Position previous;
        ByteView bytes;
    };

    [[nodiscard]] const Link* find(Position position) const {
        const auto found = std::ranges::lower_bound(links_, position, {}, &Link::position);
        return found != links_.end() && found->position == position ? &*found : nullptr;
    }

    std::map<Position, ByteView> snapshots_;
    std::vector<Link> links_;
};

}  // namespace

std::size_t Chain::length_through(Position position) const {
    if (position.index <= start.index || position.index > end.index) return 0;
    const std::size_t length = position.index - start.index;
    return wire::Reader(entries[length - 1]).get<Entry>().position == position ? length : 0;
}

std::optional<Chain> chain_to(std::span<const Holdings> disks, Position end) {
    return Reachable(disks).chain_to(end);
}

Position furthest_position(std::span<const Holdings> disks) {
    Position furthest;
    for (const Holdings& disk : disks) {
        furthest = std::max(furthest, disk.snapshot_position);
        for_each_entry(disk.entries,
                       [&](const Entry& entry, ByteView) { furthest = std::max(furthest, entry.position); });
    }
    return furthest;
}

Chain longest_chain(std::span<const Holdings> disks) {
    const Reachable reachable(disks);
    return reachable.chain_to(reachable.furthest()).value_or(Chain{});
}

}  // namespace tandem
