// Moves a lane's primaries to where there is room (journal/work-follows-room.md). Nothing here affects an answer.
//
// Lanes *share* their primaries' traffic by their capacities, which fall as other tenants take cores. That looks only
// at what moves cannot change, and at what they change at once, so it settles, and it is ready for a storm that has yet
// to come. A lane that is short all the same *sheds*, and lowers its capacity by as much, so that nothing comes back
// soon.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "cluster/room.hpp"
#include "replication/election/capacity.hpp"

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

    // If not, that node is handed no shard that could stay where it is.
    [[nodiscard]] bool has_room_on(NodeId node) const;
    // Whether the shard's home could keep it, if this lane handed it back.
    [[nodiscard]] bool fits_at_home(ShardId shard) const;
    // That box has been handed a shard, which its room does not show yet.
    void note_gift_to(BoxId box);
    // Since the host's start.
    [[nodiscard]] const Moves& moves() const { return moves_; }

private:
    struct Copy {
        std::uint64_t logged_bytes = 0;
        double bytes_per_second = 0;
        Instant leads_since = Instant::max();
        Spell starves;  // Work waits for its node.

        // An idle shard is some work too.
        [[nodiscard]] double load() const { return bytes_per_second + 1000; }
    };
    struct Node {
        Spell is_late;
        Instant rests_until = Instant::min();
    };
    struct Partner {
        // It falls at once and rises slowly, or every lane would choose the box that has a quiet moment.
        double ease = Room::ample;
        Instant given_at = Instant::min();  // A shard, which its room may not show yet.
        Instant short_at = Instant::min();
        Instant links_full_at = Instant::min();
    };
    struct Move {
        Membership* membership = nullptr;
        BoxId to = 0;
        std::uint64_t Moves::*cause = nullptr;
        bool sheds = false;
        double strain = 0;  // There, with the shard.
    };

    void look_at_partners(Duration passed);
    void look_at_copies(std::span<Membership* const> memberships, Duration passed);
    void publish_share(std::span<Membership* const> memberships);
    [[nodiscard]] bool is_impaired(BoxId box) const;
    [[nodiscard]] bool is_harmed(const Copy& copy) const;
    [[nodiscard]] bool may_shed_to(BoxId box, const Copy& copy) const;
    [[nodiscard]] bool may_share_with(BoxId box, const Copy& copy) const;
    std::optional<Move> move_for(Membership& membership);
    bool move_one(std::span<Membership* const> memberships);

    LaneContext& lane_;
    boost::container::flat_map<ShardId, Copy> copies_;
    boost::container::flat_map<NodeId, Node> nodes_;
    boost::container::flat_map<BoxId, Partner> partners_;
    Capacity capacity_;
    double all_traffic_ = 0;   // In which a primary's counts for more.
    double usual_strain_ = 0;  // If this lane and its partners shared alike.
    bool are_many_links_full_ = false;
    Spell late_lane_;
    Instant short_since_ = Instant::max();
    Instant swept_at_;
    Instant moved_at_ = Instant::min();
    Instant move_at_ = Instant::min();
    Moves moves_;
};

}  // namespace tandem
