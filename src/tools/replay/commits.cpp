#include "tools/replay/commits.hpp"

#include <thread>

#include "io/storage/offline.hpp"

namespace tandem {

Commits::Commits(std::vector<std::filesystem::path> data_folders) : data_folders_(std::move(data_folders)) {
    read();
}

void Commits::read() {
    held_until_.clear();
    for (const std::filesystem::path& data : data_folders_) {
        for (const storage::Folder& lane : storage::lanes_of(data)) {
            for (const auto& [shard, marks] : read_commit_marks(lane)) {
                for (const storage::CommitMark& mark : marks) {
                    add(shard, mark.position);
                    held_until_[shard] =
                        std::max(held_until_[shard], mark.ended ? mark.complete_until : WallTime::max());
                }
            }
        }
    }
}

void Commits::await(ShardId shard, Position end) {
    constexpr std::chrono::milliseconds pause{50};
    for (; !covers(shard, end) && !through_.empty() && patience_ > Duration{}; patience_ -= pause) {
        std::this_thread::sleep_for(pause);
        read();
    }
}

bool Commits::covers(ShardId shard, Position position) const {
    const auto found = through_.find({shard, position.term});
    return found != through_.end() && position.index <= found->second;
}

void Commits::add(ShardId shard, Position committed) {
    LogIndex& through = through_[{shard, committed.term}];
    through = std::max(through, committed.index);
}

std::optional<WallTime> Commits::left_at(ShardId shard) const {
    const auto found = held_until_.find(shard);
    return found == held_until_.end() || found->second == WallTime::max() ? std::nullopt : std::optional(found->second);
}

}  // namespace tandem
