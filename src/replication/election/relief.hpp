// Moves a lane's primaries to where there is room (journal/work-follows-room.md). Nothing here affects an answer.
//
// There is one rule: a shard goes to a backup whose lane would have clearly less strain with it than this one has, as
// soon as that gain has lasted long enough to pay for the move. It only compares, so however badly off the backups are,
// a robbed lane that is worse off is relieved. Apart from that, a shard leaves a single node that is late.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "cluster/room.hpp"
#include "replication/election/capacity.hpp"
#include "replication/election/spell.hpp"

namespace tandem {

struct LaneContext;
class Membership;

class Relief {
public:
    explicit Relief(LaneContext& lane) : lane_(lane) {}

    void sweep(std::span<Membership* const> memberships);

    // If not, that node is handed no shard that could stay where it is.
    [[nodiscard]] bool has_room_on(NodeId node) const;
    // That box is slowed, and more than this one. Its nodes may keep up only because they lead nothing.
    [[nodiscard]] bool is_slower(BoxId box) const;
    // Whether the shard's home could keep it, if this lane handed it back.
    [[nodiscard]] bool fits_at_home(ShardId shard) const;
    // That box has been handed the shard, which its room does not show yet.
    void note_gift(ShardId shard, BoxId box);
    // About the bytes that the shard logs in a second.
    [[nodiscard]] double load_of(ShardId shard) const;
    [[nodiscard]] const Moves& moves() const { return moves_; }

private:
    struct Copy {
        std::uint64_t logged_bytes = 0;
        Duration watched_for{};
        double bytes_per_second = 0;
        Instant leads_since = Instant::max();
        Instant handed_over_at = Instant::min();
        Instant stays_until = Instant::min();  // Since it has come straight back.
        double forgone_gain = 0;  // By staying here: the gain of a move, times the seconds for which it has lasted.
        Spell starves;            // Work waits for its node.

        // An idle shard is some work too.
        [[nodiscard]] double load() const { return bytes_per_second + 1000; }
    };
    struct Node {
        Spell is_late;
        Instant rests_until = Instant::min();
    };
    struct Gifts {
        double load = 0;
        Instant show_at = Instant::min();
    };
    struct Lateness {
        Duration delay{};
        Instant until;
    };
    struct Move {
        Membership* membership = nullptr;
        BoxId to = 0;
        double strain = 0;  // There, with the shard.
        bool is_for_a_node = false;
    };

    Capacity::Partners look_at_partners();
    // Returns the work that they have done meanwhile.
    double look_at_copies(std::span<Membership* const> memberships, Duration passed);
    void publish_share(std::span<Membership* const> memberships);
    [[nodiscard]] bool is_impaired(BoxId box) const;
    [[nodiscard]] double strain_with(const Copy& copy, BoxId box) const;
    template <class Suits>
    [[nodiscard]] std::optional<Move> best_move(Membership& membership, const Suits& suits) const;
    [[nodiscard]] std::optional<Hindrance> hindrance_to(const Membership& membership, const Copy& copy) const;
    std::optional<Move> move_for_strain(Membership& membership, Duration passed);
    std::optional<Move> move_for_a_node(Membership& membership);
    std::optional<Move> next_move(std::span<Membership* const> memberships, Duration passed);
    void make(const Move& move);

    LaneContext& lane_;
    boost::container::flat_map<ShardId, Copy> copies_;
    boost::container::flat_map<NodeId, Node> nodes_;
    boost::container::flat_map<BoxId, Gifts> gifts_;
    boost::container::flat_map<BoxId, Lateness> lateness_;  // The worst of late.
    Capacity capacity_;
    Spell late_lane_;
    Spell overworked_lane_;
    Instant busy_until_ = Instant::min();
    Instant swept_at_;
    Instant move_at_ = Instant::min();
    Moves moves_;
};

}  // namespace tandem
