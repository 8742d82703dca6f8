// The map says which boxes exist and which of them hold each shard. Only the map changes membership.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

constexpr std::size_t copies_per_shard = 3;

struct Member {
    BoxId box = 0;
    bool complete = false;  // It has the shard's state and every committed entry on disk. Otherwise it is a joiner.
    friend bool operator==(const Member&, const Member&) = default;
};

enum class Phase : std::uint8_t {
    unborn,      // Has never taken an event, so its members start it empty. None is complete yet.
    running,     // The primary is complete.
    recovering,  // No complete member stayed up. The only member, if any, rebuilds the shard from the keepers' disks.
};

struct ShardPlan {
    Epoch epoch{};  // Raised by every change to the members, their order or the phase, except birth.
    Epoch reign{};  // The epoch in which the primary took over. When it changes, senders send again.
    Phase phase = Phase::unborn;
    // The primary comes first. There are four while a healthy shard moves. With fewer than three nothing commits.
    boost::container::static_vector<Member, copies_per_shard + 1> members;
    // Former members, joiners included, which keep their files until three members are complete.
    std::vector<BoxId> keepers;
    // An operator has accepted a loss: recovery takes the best log that it can find. Cleared with the keepers.
    bool forced = false;

    [[nodiscard]] const Member* find(BoxId box) const {
        const auto found = std::ranges::find(members, box, &Member::box);
        return found == members.end() ? nullptr : &*found;
    }
    [[nodiscard]] bool is_keeper(BoxId box) const { return std::ranges::find(keepers, box) != keepers.end(); }
    [[nodiscard]] bool has_primary() const { return phase != Phase::recovering && !members.empty(); }
    [[nodiscard]] BoxId primary() const { return members.front().box; }
    [[nodiscard]] std::size_t complete_count() const {
        return static_cast<std::size_t>(std::ranges::count(members, true, &Member::complete));
    }
    friend bool operator==(const ShardPlan&, const ShardPlan&) = default;
};

enum class BoxState : std::uint8_t { down, up, draining, drained, removed };

// Why a box was last taken down.
enum class BoxFault : std::uint8_t { none, silent, restarted, stuck_disk, stuck_lane, unreachable };

struct Box {
    std::string name;
    std::string address;
    std::uint16_t port = 0;  // The first of its four.
    // Drawn afresh by each start of the host. A host acts only on maps that carry its own, and the swap that records
    // a new one takes the box out of every shard, so no restarted box is ever taken for a complete member.
    std::uint64_t incarnation = 0;
    BoxState state = BoxState::down;
    BoxFault fault = BoxFault::none;
    std::uint8_t strikes = 0;  // Recent failures. Each doubles the time for which it must look well to be readmitted.
    WallTime since;            // When `state` last changed.
    bool enlisted = false;     // From its founding or its first admission, until it has been drained.
    bool set_aside = false;    // It is not keeping up, so it is given no lead, no seat and no coordinating.
    std::string zone;          // Empty if it names none.

    [[nodiscard]] bool serves() const { return state == BoxState::up || state == BoxState::draining; }
    // Towards majorities and foundings. A box that holds nothing does not.
    [[nodiscard]] bool counts() const { return enlisted && state != BoxState::removed; }
    friend bool operator==(const Box&, const Box&) = default;
};

// Modules are named by the hash of their file.
struct Modules {
    std::string first;               // What every shard began with. Empty if the cluster was founded without code.
    std::string current;             // Empty if the cluster has no code yet.
    std::string deploying;           // Empty unless shards are switching to it.
    std::vector<std::string> known;  // Every module that a log may name, oldest first. Each box keeps them all.
    friend bool operator==(const Modules&, const Modules&) = default;
};

enum class TokenRole : std::uint8_t { read, send, admin };

struct Token {
    std::string name;
    std::string hash;  // Of the secret, which the map never holds.
    TokenRole role = TokenRole::read;
    std::string prefix;  // It reaches only processes whose names start so.
    friend bool operator==(const Token&, const Token&) = default;
};

struct Map {
    std::uint64_t version = 0;
    // The last version that raised any epoch. A lane holds back a peer's frames until its own map is this far.
    std::uint64_t epoch_version = 0;
    LaneId lanes = 1;
    std::vector<Box> boxes;
    std::vector<ShardPlan> shards;
    std::uint32_t founding = 0;   // Raised each time that the map store is founded afresh.
    std::uint64_t proposal = 0;   // Drawn at random by whoever proposed this version.
    std::uint32_t failovers = 0;  // How often a box has been taken down, over the cluster's life.
    std::vector<ShardId> lost;    // Recovering shards whose keepers' logs leave a hole, in order.
    Modules modules;
    std::vector<Token> tokens;
    std::vector<std::uint64_t> changes_made;  // The ids of the latest operator's changes, so that none is made twice.
    // Drawn at the very first founding. Founders that all lost their disks, and began again, have another.
    std::uint64_t origin = 0;
    std::uint8_t spares = 1;  // Members that a shard has beyond the three that a commit needs: 0 or 1.
    // The version in which boxes were last named as gone. If they run on, they have a lower one, and clients leave
    // them.
    std::uint64_t history = 0;

    [[nodiscard]] LaneId lane_of(ShardId shard) const { return static_cast<LaneId>(shard % lanes); }
    friend bool operator==(const Map&, const Map&) = default;
};

using MapPtr = std::shared_ptr<const Map>;

}  // namespace tandem
