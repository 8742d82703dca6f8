// What boxes tell each other about etcd's seats. Every frame may be lost or repeated.
#pragma once

#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/buffer.hpp"
#include "io/config/box_config.hpp"

namespace tandem::etcd {

using MemberId = std::uint64_t;  // etcd's name for one run of one seat. Never zero.
using Founding = std::uint32_t;  // Counts the etcd clusters that have held the map, as `Map::founding` does.

constexpr std::size_t most_seats = 5;

struct Seat {
    BoxId box = 0;
    MemberId member = 0;
    bool learner = false;
    std::uint64_t invited = 0;  // The incarnation that may start this learner. No other may, nor that one twice.
    friend bool operator==(const Seat&, const Seat&) = default;
};

// etcd's members, as listed by the steward: the host beside etcd's leader.
struct Roster {
    Founding founding = 0;
    std::uint64_t term = 0;
    std::uint64_t serial = 0;  // Within the term.
    BoxId steward = 0;
    std::vector<Seat> seats;
    std::vector<BoxId> unheard;  // Those with a seat that have stopped answering the steward.

    [[nodiscard]] auto age() const { return std::tuple(founding, term, serial); }
};

// A founder's claim to found an etcd. A box that has promised one stays away from every earlier etcd.
struct Ballot {
    Founding founding = 0;
    BoxId founder = 0;
    friend bool operator==(const Ballot&, const Ballot&) = default;
};

// Orders maps. All zero for a box that has none.
struct MapAge {
    Founding founding = 0;
    std::uint64_t version = 0;
    friend auto operator<=>(const MapAge&, const MapAge&) = default;
};

enum class SeatState : std::uint8_t { none, starting, serving, hung };

// A seat that caught up from a snapshot votes at once, but is `starting`, and mute to clients, for five seconds more.
constexpr bool is_alive(SeatState state) {
    return state == SeatState::starting || state == SeatState::serving;
}

// How things stand on one box.
struct Standing {
    std::uint64_t incarnation = 0;
    Ballot promised;
    MapAge map;
    bool had_map = false;  // The cluster is not new: this box has had a map, or knows of an added box.
    MemberId member = 0;   // The seat that it started last.
    SeatState seat = SeatState::none;
    bool led = false;  // Its seat has known a leader within the last second, or it reads and trusts an operator's etcd.
};

// A round of polls is named by the time, so that a late answer to an earlier run of a host is not taken for a new one.
inline std::uint64_t round_starting(Instant now) {
    return static_cast<std::uint64_t>(now.time_since_epoch().count());
}
inline Instant start_of_round(std::uint64_t round) {
    return Instant(Duration(static_cast<Duration::rep>(round >> 63U == 0 ? round : 0)));
}

namespace frame {

// From the steward. Answered by Present.
struct Announce {
    Roster roster;
};
struct Present {
    Standing standing;
};

// From a box that hears no steward, or whose seat has no leader. Answered by News and by a newer map.
struct Hello {
    Standing standing;
};
struct News {
    Roster roster;
};
struct MapCopy {
    ByteView bytes;
};

// From the founder, or a box that seeks to trust an operator's etcd. Answered by a newer map, if there is one, and then
// by Vote.
struct Poll {
    std::uint64_t round = 0;
    Founding founding = 0;  // Asks for a promise, unless zero.
    MapAge map;
};
struct Vote {
    std::uint64_t round = 0;
    Standing standing;
};

// To the founder: an operator says that these boxes will never return.
struct Gone {
    std::vector<BoxId> boxes;
};

// From a founder that cannot run etcd, or cannot reach some box, to another box. That founds in its place for as long
// as this is repeated.
struct Deputize {
    Gone gone;
};

// To the steward, from a box that is about to stop: the seats that answer would be no quorum without its own.
struct Stopping {};

// In place of a Vote, from a box that has started with an empty or a copied data folder, until it is
// admitted.
struct VoteFromOtherFolder {
    Vote vote;
};

using Any =
    std::variant<Announce, Present, Hello, News, MapCopy, Poll, Vote, Gone, Deputize, Stopping, VoteFromOtherFolder>;

}  // namespace frame
}  // namespace tandem::etcd
