// Moves a lane's primaries to where there is room (journal/work-follows-room.md). Nothing here affects an answer.
//
// A lane that is short hands its shards over one by one, to backups whose lanes have clearly more room. It then
// *rests*: it is handed only what another short lane must be rid of, and each rest that ends in a new shortage doubles
// the next.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "cluster/room.hpp"

namespace tandem {

struct LaneContext;
class Membership;

// For how long something has been seen again and again.
class Spell {
public:
    void note(bool is_seen, Instant now) {
        if (!is_seen) return;
        if (now > until_) since_ = now;
        until_ = now + longest_gap;
    }
    [[nodiscard]] Duration length(Instant now) const {
        return now > until_ ? Duration{} : until_ - longest_gap - since_;
    }
    [[nodiscard]] bool lasts(Instant now) const { return now <= until_; }

private:
    static constexpr Duration longest_gap = std::chrono::milliseconds(300);  // A backup reports more often.

    Instant since_;
    Instant until_ = Instant::min();
};

class Relief {
public:
    explicit Relief(LaneContext& lane) : lane_(lane) {}

    void sweep(std::span<Membership* const> memberships);

    // If not, the shard is handed to this box only by a lane that is short.
    [[nodiscard]] bool has_room_on(NodeId node) const;
    // Whether that box has lately had little room, and clearly less than this one. Its shards then stay away from home.
    [[nodiscard]] bool is_worse_off(BoxId box) const;
    // Since the host's start.
    [[nodiscard]] const Moves& moves() const { return moves_; }

private:
    struct Copy {
        std::uint64_t logged_bytes = 0;
        std::uint64_t traffic = 0;  // The bytes of its latest entries, fading.
        Instant leads_since = Instant::max();
        Spell starves;  // Work waits for its node.
        Instant outdone_since = Instant::max();
    };
    struct Move {
        Membership* membership = nullptr;
        BoxId to = 0;
        std::uint64_t Moves::*cause = nullptr;
        int ease = 0;  // There.
    };

    void look_at_partners();
    // Returns the lane's whole traffic, in which a primary's counts for more.
    std::uint64_t look_at(std::span<Membership* const> memberships);
    std::optional<Move> move_for(Membership& membership, std::uint64_t all_traffic);
    bool move_one(std::span<Membership* const> memberships, std::uint64_t all_traffic);
    [[nodiscard]] int ease_of(BoxId box) const;
    void rest();

    LaneContext& lane_;
    boost::container::flat_map<ShardId, Copy> copies_;
    boost::container::flat_map<NodeId, Spell> late_nodes_;
    // Of partners. Each falls at once and rises slowly, or every lane would choose the box that has a quiet moment.
    boost::container::flat_map<BoxId, double> eases_;
    Spell late_lane_;
    Instant short_since_ = Instant::max();
    Instant swept_at_;
    Instant move_at_ = Instant::min();
    Instant rests_until_ = Instant::min();
    Duration rest_{};
    Moves moves_;
};

}  // namespace tandem
