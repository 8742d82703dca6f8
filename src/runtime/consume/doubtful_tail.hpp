// A recovery can go on from a primary that was cut off. The others may then have served readers without its last
// entries, and nothing that is left says whether they did. So the records of every entry that is not known to have been
// committed move into the new history: they follow every id and acknowledgement of the old one, get new plain ids, and
// are marked as perhaps repeated. journal/branches.md has the argument.
#pragma once

#include "protocol/consumer_requests.hpp"

namespace tandem::runtime {

struct Consumer;
struct ShardState;
struct Turn;

// The entries from before this moment have been committed.
struct CommittedMoment {
    WallTime time;
    WallTime served;  // At most what ShardState::served was then.
    friend bool operator==(const CommittedMoment&, const CommittedMoment&) = default;
};

// `last_entry` has the times of the entry before this one.
void note_committed(ShardState& shard, WallTime before, CommittedMoment last_entry);
// Once the shard has the era and the offset of plain ids of its new history.
void move_doubtful_tail(Turn& turn);
// The other shards' stamps have come as far as `latest`, and so may their acknowledgements.
void keep_moved_tail_beyond(Turn& turn, Consumer& consumer, Stamp latest);
// The same for all its consumers, and for those that it makes later.
void raise_stamps(Turn& turn, Stamp latest);

// Makes the plain ids of all later records jump past `id` and the clock.
void jump_plain_ids(Turn& turn, IdOffset id);
// The same, unless they are past `id` already. Consumers' records that still wait get new ones too.
void keep_plain_ids_above(Turn& turn, IdOffset id);

}  // namespace tandem::runtime
