// Finds out whether this lane's disk has gone back in time. A folder that was put back from a copy, or emptied, is
// sound in itself, so only the other boxes can tell: each remembers the greatest age that it has seen of this disk.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/map/shard_plan.hpp"
#include "replication/frames.hpp"

namespace tandem {

struct LaneContext;

class OwnDisk {
public:
    explicit OwnDisk(LaneContext& lane) : lane_(lane) {}

    // At each map, with the boxes that are listed for this lane's shards.
    void follow(const std::set<BoxId>& witnesses);
    void ask_if_due();
    // Whether the disk has lost something that it had in an earlier run, and that is news. The store must be told to
    // doubt it before `on` is called.
    [[nodiscard]] bool has_lost_what_was_seen(BoxId by, const peer::AgeSeen& seen) const;
    void on(BoxId from, const peer::AgeSeen& seen);

    // Nothing until that box has answered, or its answer could be an age of this run.
    [[nodiscard]] DiskAge age_to_tell(BoxId box) const;
    // For a line-up in which this disk may be the third bad one: whether enough witnesses have answered.
    [[nodiscard]] bool may_vote_in(const LineUp& line_up);

private:
    void ask_through_another_witness();
    // Returns the age from which the disk has that record.
    std::uint64_t record_witnesses();

    LaneContext& lane_;
    std::map<BoxId, std::uint64_t> tell_from_;  // For each witness that has answered, the least age that it is told.
    std::set<BoxId> awaited_;
    std::uint64_t greatest_lost_ = 0;  // No age up to this is news, since the loss that it shows is on record.
    bool records_witnesses_ = false;
    bool is_known_to_a_witness_ = false;
    bool holds_up_a_vote_ = false;  // Since it last asked.
    std::size_t detours_ = 0;
    std::optional<Instant> patient_until_;
    Instant ask_at_;
};

}  // namespace tandem
