// An unbroken part of one shard's log, with what the primary decided as it ran each entry.
#pragma once

#include "replication/log/transcripts.hpp"
#include "replication/repair/chain.hpp"
#include "runtime/execute/turn.hpp"
#include "tools/replay/commits.hpp"

namespace tandem {

class ReplayedLog {
public:
    // It points into the chain's holdings.
    ReplayedLog(ShardId shard, const Chain& chain, const Commits& commits);

    [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
    [[nodiscard]] bool is_committed(const Entry& entry) const { return entry.position.index <= committed_; }
    // Whether the entry is known to have happened just as this log has it. Its transcript must be committed too.
    [[nodiscard]] bool is_certain(const Entry& entry) const;

    // Lets the process's last failure between those times run again. False if it has none.
    bool uncover_failure(std::string_view process, WallTime since, WallTime until);
    // Valid until the next call.
    runtime::Turn turn_for(const Entry& entry, runtime::ShardState& shard, runtime::Workspace& workspace);

private:
    [[nodiscard]] std::optional<ByteView> transcript_of(LogIndex index);

    std::vector<Entry> entries_;
    std::vector<event::Park> parks_;
    Transcripts transcripts_;  // They have the failures that the primary undid on the spot.
    LogIndex committed_;
    LogIndex uncovered_{};
    Buffer pieces_;
};

}  // namespace tandem
