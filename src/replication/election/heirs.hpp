// Who is to take over each shard if its primary dies (journal/work-follows-room.md). Nothing here affects an answer.
//
// Members cannot confer in a take-over, so a primary settles it beforehand. It names as the shard's *heir* the backup
// that would have the least strain once the primary's whole zone was lost. That costs no move, so it can follow every
// change of room. If fewer than two of the boxes that execute the shard have room, it also *calls* a spare on a better
// box, which then executes too, and so can be handed the shard or inherit it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "replication/election/spell.hpp"
#include "replication/frames.hpp"

namespace tandem {

struct LaneContext;
class Membership;

class Heirs {
public:
    explicit Heirs(LaneContext& lane) : lane_(lane) {}

    void sweep(std::span<Membership* const> memberships);

    // As the shard's primary last said. Empty if it leaves that to the usual order.
    [[nodiscard]] std::optional<BoxId> named_for(ShardId shard) const;
    // Of a shard that this lane leads: the member that is to execute, whatever the map says.
    [[nodiscard]] std::optional<BoxId> called_for(ShardId shard) const;
    [[nodiscard]] peer::RoomReport report_to(BoxId partner) const;

private:
    struct Wish {
        BoxId spare = 0;
        Duration after{};  // It is granted once it has lasted this long.
    };
    struct Call {
        Spell is_wanted;
        BoxId spare = 0;
        bool is_made = false;
    };

    void count_inheritance(std::span<Membership* const> memberships);
    [[nodiscard]] bool is_lost_with(BoxId box, BoxId other) const;
    [[nodiscard]] std::optional<BoxId> heir_of(ShardId shard) const;
    [[nodiscard]] std::optional<BoxId> best_heir(const Membership& membership) const;
    [[nodiscard]] std::optional<Wish> wanted_spare(const Membership& membership) const;
    void call(ShardId shard, const Wish& wish);

    LaneContext& lane_;
    std::vector<peer::Heir> named_;
    boost::container::flat_map<ShardId, Call> calls_;
    boost::container::flat_map<BoxId, double> inherited_;  // The load that this lane would take over from each box.
    Instant name_at_;
    Instant call_at_;
};

}  // namespace tandem
