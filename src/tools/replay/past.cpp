#include "tools/replay/past.hpp"

#include <algorithm>
#include <map>
#include <ranges>

namespace tandem {
namespace {

struct Link {
    Position previous;
    WallTime time;
    ByteView bytes;
};
using Links = std::map<Position, Link>;

Links links_in(const storage::Past& past) {
    Links links;
    for_each_entry(past.entries, [&](const Entry& entry, ByteView bytes) {
        links[entry.position] = {{entry.previous_term, entry.position.index - 1}, entry.time, bytes};
    });
    return links;
}

// The last position before a hole that is known to be committed, as every snapshot's is.
Position committed_before(Position hole, const storage::Past& past) {
    const auto snapshot = past.snapshots.lower_bound(hole);
    const auto mark = past.committed.lower_bound(hole);
    return std::max(snapshot == past.snapshots.begin() ? Position{} : std::prev(snapshot)->first,
                    mark == past.committed.begin() ? Position{} : std::prev(mark)->first);
}

// Only an entry's predecessors are sure to be of the log that it is of, since the disk also has abandoned branches.
// Returns the positions from `end` back to the first whose own entry is missing.
std::vector<Position> walk_back(const Links& links, Position end) {
    std::vector<Position> way{end};
    for (auto link = links.find(end); link != links.end(); link = links.find(way.back())) {
        way.push_back(link->second.previous);
    }
    return way;
}

std::optional<Stretch> stretch_along(const std::vector<Position>& way, const Links& links, const storage::Past& past,
                                     WallTime since, const SnapshotTime& time_of) {
    std::optional<Stretch> stretch;
    for (auto at = way.rbegin(); at != way.rend(); ++at) {
        const auto link = links.find(*at);
        if (stretch) stretch->chain.entries.push_back(link->second.bytes);
        if (*at != Position{} && !past.snapshots.contains(*at)) continue;
        const auto timed = link != links.end() || std::next(at) == way.rend() ? link : links.find(*std::next(at));
        const WallTime time = timed == links.end() ? time_of(*at) : timed->second.time;
        if (!stretch || time < since) stretch = {{.start = *at, .end = way.front()}, time};
    }
    return stretch;
}

}  // namespace

bool Stretch::is_better_than(const Stretch& other) const {
    if (reaches_target != other.reaches_target) return reaches_target;
    if (!reaches_target && chain.end != other.chain.end) return chain.end > other.chain.end;
    return begins < other.begins;
}

std::optional<Stretch> find_stretch(const storage::Past& past, WallTime since, WallTime until,
                                    const SnapshotTime& time_of) {
    const Links links = links_in(past);
    Position end = links.empty() ? Position{} : links.rbegin()->first;
    if (!past.snapshots.empty()) end = std::max(end, past.snapshots.rbegin()->first);
    const Position furthest = end;

    std::optional<Stretch> later;
    while (end != Position{}) {
        const std::vector<Position> way = walk_back(links, end);
        if (std::optional<Stretch> stretch = stretch_along(way, links, past, since, time_of)) {
            const bool ends_before = !links.contains(end) || links.at(end).time <= until;
            const bool was_quiet = past.committed.contains(end) && until <= past.committed.at(end);
            const bool reaches_target = !ends_before || was_quiet;
            if (later && !reaches_target) break;  // The time lies in a hole.
            stretch->reaches_target = reaches_target && stretch->begins <= until;
            if (stretch->begins <= until) return stretch;
            later = std::move(stretch);
        }
        end = committed_before(way.back(), past);
    }
    if (later) later->chain.end = furthest;  // So that a box whose log ends too early does not seem better.
    return later;
}

std::vector<Stretch> stretches_before(const Stretch& later, const storage::Past& past, WallTime since,
                                      const SnapshotTime& time_of) {
    std::vector<Stretch> stretches;
    if (later.begins < since) return stretches;
    const Links links = links_in(past);
    std::vector<Position> way = walk_back(links, later.chain.start);
    while (stretches.empty() || stretches.back().begins >= since) {
        const Position end = committed_before(way.back(), past);
        if (end == Position{} || (links.contains(end) && links.at(end).time < since)) break;
        way = walk_back(links, end);
        std::optional<Stretch> stretch = stretch_along(way, links, past, since, time_of);
        if (stretch && !stretch->chain.entries.empty()) stretches.push_back(std::move(*stretch));
    }
    return stretches;
}

}  // namespace tandem
