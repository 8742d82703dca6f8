// What some boxes' disks know to be committed. A position names the same entry on every box, so each vouches for all.
#pragma once

#include <filesystem>
#include <vector>

#include "io/storage/commit_marks.hpp"

namespace tandem {

class Commits {
public:
    explicit Commits(std::vector<std::filesystem::path> data_folders);

    // A running host writes its marks a little after its journal, so this waits a moment for one that covers `end`.
    void await(ShardId shard, Position end);
    // A term has only one log, so a mark covers all the earlier entries of its term. Their predecessors are committed
    // too, but only the log shows which those are.
    [[nodiscard]] bool covers(ShardId shard, Position position) const;
    void add(ShardId shard, Position committed);
    // If all these boxes have given the shard up: the last time at which one is known to have had all of its log.
    [[nodiscard]] std::optional<WallTime> left_at(ShardId shard) const;

private:
    void read();

    std::vector<std::filesystem::path> data_folders_;
    std::map<std::pair<ShardId, Term>, LogIndex> through_;
    std::map<ShardId, WallTime> held_until_;
    Duration patience_ = std::chrono::seconds(1);
};

}  // namespace tandem
