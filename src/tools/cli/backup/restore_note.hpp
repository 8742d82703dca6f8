// A restore takes its plain ids from its cluster's clock, which may be behind that of an earlier restore. So each
// leaves a note in the backup's place, and the next begins above that. Only a read-only place does without:
// any other failure of the store is thrown.
#pragma once

#include "protocol/plain_ids.hpp"
#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

class RestoreNote {
public:
    // `now` is by the cluster's clock, before any shard has been given anything.
    RestoreNote(ObjectStore& store, WallTime now);

    // Zero if the clock will do.
    [[nodiscard]] PlainId ids_above() const { return ids_above_; }
    // Once every shard has its part. None of their clocks is later than `latest`.
    void leave(WallTime latest);

private:
    ObjectStore& store_;
    std::string earlier_;  // The name of the highest note.
    PlainId ids_above_ = 0;
};

}  // namespace tandem::cli
