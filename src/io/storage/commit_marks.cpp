#include "io/storage/commit_marks.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

constexpr std::chrono::milliseconds save_delay{50};
constexpr int most_reads = 3;  // One can meet a write.

struct StoredMarks {
    ShardId shard = 0;
    std::vector<CommitMark> marks;
};

}  // namespace

CommitMarks read_commit_marks(const Folder& folder) {
    CommitMarks marks;
    for (int reads = 0; reads < most_reads && marks.empty(); ++reads) {
        const std::optional<os::File> file = open_stored(folder.commit_marks());
        if (!file) break;
        Pages pages;
        pages.load(*file, 0, file->size());
        const auto block = parse_block(pages.view(), {folder.cluster});
        if (!block) continue;
        Buffer scratch;
        using Stored = std::vector<StoredMarks>;
        for (StoredMarks& stored : wire::decode<Stored>(plain_payload(*block, scratch)).value_or(Stored{}))
            marks[stored.shard] = std::move(stored.marks);
    }
    return marks;
}

CommitMarker::CommitMarker(const Folder& folder, const PastFiles& past, os::Worker& keeper)
    : folder_(folder), past_(past), keeper_(keeper), marks_(read_commit_marks(folder)) {}

void CommitMarker::advance(ShardId shard, Position position) {
    if (position == Position{}) return;
    const std::scoped_lock lock(mutex_);
    std::vector<CommitMark>& marks = marks_[shard];
    if (marks.empty() || marks.back().ended) marks.emplace_back();
    if (position <= marks.back().position) return;
    marks.back().position = position;
    save_soon();
}

void CommitMarker::end(ShardId shard, WallTime complete_until) {
    const std::scoped_lock lock(mutex_);
    const auto found = marks_.find(shard);
    if (found == marks_.end() || found->second.back().ended) return;
    found->second.back().complete_until = complete_until;
    found->second.back().ended = std::chrono::floor<Duration>(std::chrono::system_clock::now());
    save_soon();
}

void CommitMarker::save_soon() {
    if (!std::exchange(has_news_, true)) keeper_.post_after(save_delay, [this] { save(); });
}

// In place and with no sync, so that the journal's writes never queue behind it.
void CommitMarker::save() {
    std::vector<StoredMarks> stored;
    {
        const std::scoped_lock lock(mutex_);
        if (!std::exchange(has_news_, false)) return;
        for (auto& [shard, marks] : marks_) {
            while (marks.size() > 1 && marks.front().ended < past_.since()) marks.erase(marks.begin());
            stored.push_back({shard, marks});
        }
    }
    Pages block;
    begin_block(block);
    block.append(wire::encode(stored));
    seal_block(block, {folder_.cluster});
    try {
        os::File(folder_.commit_marks(), O_WRONLY | O_CREAT).write_at(0, block.view());
    } catch (const std::system_error& error) {
        spdlog::debug("{}", error.what());  // Replays are less sure, which is no reason to stop the host.
    }
}

}  // namespace tandem::storage
