// Finds out whether this lane's disk has gone back in time. A folder that was put back from a copy, or emptied, is
// sound in itself, so only the other boxes can tell: each remembers the greatest age that it has seen of this disk.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "replication/frames.hpp"

namespace tandem {

struct LaneContext;

class OwnDisk {
public:
    explicit OwnDisk(LaneContext& lane) : lane_(lane) {}

    // At each map, with the boxes that are listed for this lane's shards.
    void follow(const std::set<BoxId>& witnesses);
    void ask_if_due();
    // True if the disk has lost something that it had in an earlier run, and that is news.
    bool on(BoxId from, const peer::AgeSeen& seen);

    // Nothing until that box has answered, or its answer could be an age of this run.
    [[nodiscard]] DiskAge age_to_tell(BoxId box) const;
    // Every witness has answered, or has had its time since the start.
    [[nodiscard]] bool is_checked() const;

private:
    LaneContext& lane_;
    std::map<BoxId, std::uint64_t> answers_;
    std::set<BoxId> awaited_;
    std::uint64_t greatest_seen_ = 0;
    std::optional<Instant> patient_until_;
    Instant ask_at_;
};

}  // namespace tandem
