// Which boxes hold one shard, and which may hold entries that the next primary must not miss.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/layout.hpp"

namespace tandem {

constexpr std::size_t copies_per_shard = 3;  // The disks that a commit waits for.
constexpr std::size_t most_spares = 3;
constexpr std::size_t most_members = copies_per_shard + most_spares;
// A sixth member is there so that a lost zone leaves four (journal/sixth-member.md). As a third in its zone it would
// only make the shard depend on that zone, so no shard has more than five unless the zones have room for them.
constexpr std::size_t five_members = 5;

// The flags are what the primary last reported. They guide placement and the status. No commit relies on them, and a
// claim only to pass a hole after a blackout.
struct Member {
    BoxId box = 0;
    bool complete = false;  // This run of its host has a snapshot and an unbroken log. Otherwise it is a joiner.
    bool has_held = false;  // It has been complete, so if its disk has nothing of the shard, that disk has lost it.
    friend bool operator==(const Member&, const Member&) = default;
};
using Members = std::vector<Member>;

// A shard's members, from the epoch `since` until the next line-up begins. Their order says which of them execute
// (Map::executes). No commit or claim relies on that, so it may change within an epoch.
struct LineUp {
    Epoch since{};
    Members members;

    [[nodiscard]] const Member* find(BoxId box) const {
        const auto found = std::ranges::find(members, box, &Member::box);
        return found == members.end() ? nullptr : &*found;
    }
    friend bool operator==(const LineUp&, const LineUp&) = default;
};

// Of a split's child. It is `awaited` until three of its disks have its parent's half and it holds no send back, and
// `orphaned` if an operator has accepted a loss in it since.
enum class Birth : std::uint8_t { whole, awaited, orphaned };

struct ShardPlan {
    Epoch epoch{};  // Raised whenever the members change, or one of them restarts.
    // Oldest first, and the last is current. Earlier ones stay until a term that began after them is safe on three
    // disks.
    std::vector<LineUp> line_ups;
    std::vector<BoxId> former;  // Dropped members. They keep their copies until they are replaced.
    BoxId home = 0;             // It is handed the lead whenever it has kept up for a while.
    Term led{};                 // The latest term that is known to have committed. Zero until the shard is born.
    Epoch forked{};             // From here on the shard has a history that may lack committed entries.
    bool may_lose = false;      // An operator has accepted such a loss, should there be no other way.
    WallTime changed;           // When the members last did.
    Birth birth = Birth::whole;
    std::optional<SplitWish> wish;  // A standby's is the point at which its range will begin, with edition zero.

    [[nodiscard]] const Members& members() const {
        static const Members none;
        return is_placed() ? line_ups.back().members : none;
    }
    [[nodiscard]] const Member* find(BoxId box) const { return is_placed() ? line_ups.back().find(box) : nullptr; }
    [[nodiscard]] bool is_placed() const { return !line_ups.empty(); }
    // In any line-up, so that a claim may need its answer.
    [[nodiscard]] bool lists(BoxId box) const {
        return std::ranges::any_of(line_ups, [&](const LineUp& line_up) { return line_up.find(box) != nullptr; });
    }
    // In any way, so that it keeps its files.
    [[nodiscard]] bool names(BoxId box) const { return lists(box) || std::ranges::count(former, box) > 0; }
    // As far as the map has heard.
    [[nodiscard]] std::optional<BoxId> primary() const {
        return epoch_of(led) == Epoch{} ? std::nullopt : std::optional(box_of(led));
    }
    [[nodiscard]] std::size_t complete_count() const {
        return static_cast<std::size_t>(std::ranges::count(members(), true, &Member::complete));
    }
    friend bool operator==(const ShardPlan&, const ShardPlan&) = default;
};

// What the box that claimed `term` asks the map to record. It is repeated until the map shows it.
struct Petition {
    ShardId shard = 0;
    Term term{};
    bool is_lost =
        false;  // The claim has heard every disk, and part of the log is on none. Otherwise it has committed.
    bool took_over = false;   // From a primary that had not resigned.
    bool is_settled = false;  // Three members are unbroken on disk through its first entry.
    std::vector<BoxId> complete;
    bool is_whole = false;
    std::optional<SplitWish> wish;
    friend bool operator==(const Petition&, const Petition&) = default;
};

}  // namespace tandem
