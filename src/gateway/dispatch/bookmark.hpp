// Where a consumer's reader is, in which history it got there, and what that is worth in this one.
#pragma once

#include <map>

#include "cluster/map/map.hpp"
#include "protocol/consumer_requests.hpp"

namespace tandem {

// Which consumer of which cluster gave a position out. Each member is a hash.
struct Issuer {
    std::uint32_t cluster = 0;
    std::uint32_t birth = 0;       // Of the consumer.
    std::uint16_t recoveries = 0;  // Only with no Provenance: of those, and of the latest start from copied folders.
    friend bool operator==(const Issuer&, const Issuer&) = default;
};
Issuer issuer_of(const Map& map, Stamp birth);

// The branch that gave a position out. With its parent, the position is still of use to a history that never had that
// branch, such as a restore of a backup from before the last blackout.
struct Provenance {
    std::uint32_t branch = 0;
    std::uint32_t parent = 0;  // Zero if it is not known.
    WallTime shared_until;     // In whole milliseconds. The branch has all records that its parent had by then.
    friend bool operator==(const Provenance&, const Provenance&) = default;
};
inline std::uint32_t short_name_of(BranchId branch) {
    return static_cast<std::uint32_t>(branch);
}

struct Bookmark {
    StreamPosition position;
    std::uint64_t restores = 0;
    std::optional<Issuer> issuer;
    std::optional<Provenance> provenance;  // From protocol 11 on.
    // Of a reader that was set back, and has not caught up: how far it had come in the other history. An id has room
    // for this in place of the parent.
    Stamp perhaps_seen = 0;
};

// The branches that all shards of a stream have been through.
class Ancestry {
public:
    void add(const LoggedBranches& of_shard);

    struct Found {
        LoggedBranch logged;
        bool precedes_loss = false;
    };
    [[nodiscard]] std::optional<Found> find(std::uint32_t name) const;
    // Of the present branch. Empty if the shards have none.
    [[nodiscard]] std::optional<Provenance> provenance() const;
    // The records up to here are from before the latest accepted loss, which may have undone their acknowledgement.
    [[nodiscard]] Stamp last_before_loss() const { return last_before_loss_; }
    [[nodiscard]] Stamp last_before_present() const { return last_before_present_; }

private:
    std::optional<LoggedBranches> shared_;
    Stamp last_before_loss_ = 0;
    Stamp last_before_present_ = 0;
};

// What the shards say of a consumer.
struct ConsumerHistory {
    std::uint64_t restores = 0;
    std::optional<Issuer> issuer;
    Stamp restored_birth = 0;  // As in item::ConsumerBirth.
    Stamp restored_from = 0;
    Stamp reached = 0;  // By every shard.
    // These three, and `restored_from`, judge only the ids of 0.6.
    std::optional<std::uint16_t> restored_recoveries;  // As in item::Recoveries.
    std::uint64_t accepted_losses = 0;                 // By the map.
    SharedPast shared_past;                            // Of every shard.
    Ancestry ancestry;
};

struct Standing {
    // Otherwise records before the position may be ones that the reader has not seen.
    bool is_position_good = true;
    bool has_seen_other_history = false;
    // For a position that is not good: an earlier one that is, if any is known.
    std::optional<StreamPosition> last_good;
};
Standing standing_of(const Bookmark& bookmark, const ConsumerHistory& here);
// For a bookmark with no provenance.
Standing standing_by_rules_of_0_6(const Bookmark& bookmark, const ConsumerHistory& here);

}  // namespace tandem
