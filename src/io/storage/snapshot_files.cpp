#include "io/storage/snapshot_files.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.hpp"
#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_spares = 4;
// These bound how long the first of several saves waits for the others.
constexpr std::size_t most_unfinished = 16;
constexpr std::uint64_t most_unfinished_bytes = std::uint64_t{32} << 20U;

std::optional<SnapshotSummary> read_summary(const os::File& file, const Folder& folder, ShardId shard, Serial serial) {
    Pages page;
    page.load(file, 0, page_bytes);
    const auto block = parse_block(page.view(), {folder.cluster, serial, 0});
    if (!block) return std::nullopt;
    const auto summary = wire::decode<SnapshotSummary>(block->payload);
    if (!summary || summary->shard != shard || summary->bytes > file.size()) return std::nullopt;
    return summary;
}

}  // namespace

std::optional<Holdings> load_snapshot(const Folder& folder, ShardId shard, Serial serial) {
    const os::File file = direct({folder.snapshot(shard, serial), O_RDONLY});
    const auto summary = read_summary(file, folder, shard, serial);
    if (!summary) return std::nullopt;
    Holdings holdings{.snapshot_position = summary->position};
    std::string& state = holdings.snapshot;
    state.reserve(summary->bytes);
    Pages piece;
    for (std::uint64_t done = 0; done < summary->bytes; done += transfer_bytes) {
        piece.load(file, page_bytes + done, std::min<std::uint64_t>(transfer_bytes, summary->bytes - done));
        state += piece.view();
    }
    if (wire::Fixed64{hash64(state)} != summary->checksum) return std::nullopt;
    return holdings;
}

SnapshotFiles::SnapshotFiles(Folder folder, const Listing& listing) : folder_(std::move(folder)) {
    for (const auto& [shard, serials] : listing.snapshots) {
        const Serial newest = current_[shard] = *serials.rbegin();
        highest_ = std::max(highest_, newest);
        for (const Serial serial : serials) {
            if (serial != newest) add_spare(shard, serial);
        }
    }
}

std::vector<SnapshotSummary> SnapshotFiles::summarise() const {
    std::vector<SnapshotSummary> summaries;
    for (const auto& [shard, serial] : current_) {
        const os::File file = direct({folder_.snapshot(shard, serial), O_RDONLY});
        if (const auto summary = read_summary(file, folder_, shard, serial)) summaries.push_back(*summary);
    }
    return summaries;
}

Holdings SnapshotFiles::load(ShardId shard) {
    finish_saves();
    const auto found = current_.find(shard);
    if (found == current_.end()) return {};
    if (auto holdings = load_snapshot(folder_, shard, found->second)) return std::move(*holdings);
    spdlog::warn("{} is damaged; shard {} needs another box's copy", folder_.snapshot(shard, found->second).native(),
                 shard);
    return {};
}

void SnapshotFiles::begin_save(ShardId shard, Position position, ByteView state, std::function<void()> on_saved) {
    const Serial serial = ++highest_;
    begin_block(piece_);
    piece_.append(wire::encode(SnapshotSummary{shard, position, state.size(), wire::Fixed64{hash64(state)}}));
    seal_block(piece_, {folder_.cluster, serial, 0});

    os::File file = direct({take_spare(page_bytes + state.size()), O_WRONLY | O_CREAT});
    std::uint64_t offset = 0;
    do {
        const ByteView part = state.substr(0, transfer_bytes - piece_.size());
        state.remove_prefix(part.size());
        piece_.append(part);
        piece_.pad();
        file.write_at(offset, piece_.view());
        offset += piece_.size();
        piece_.clear();
    } while (!state.empty());

    unfinished_.push_back({shard, serial, std::move(file), std::move(on_saved)});
    unfinished_bytes_ += offset;
    if (unfinished_.size() >= most_unfinished || unfinished_bytes_ >= most_unfinished_bytes) finish_saves();
}

void SnapshotFiles::finish_saves() {
    if (unfinished_.empty()) return;
    const std::vector<Unfinished> saves = std::exchange(unfinished_, {});
    unfinished_bytes_ = 0;
    std::vector<const os::File*> files(saves.size());
    std::ranges::transform(saves, files.begin(), [](const Unfinished& save) { return &save.file; });
    os::sync_together(files);
    for (const Unfinished& save : saves) fs::rename(save.file.path(), folder_.snapshot(save.shard, save.serial));
    os::sync_folder(folder_.path);

    for (const Unfinished& save : saves) {
        if (const auto [old, first] = current_.try_emplace(save.shard, save.serial); !first) {
            add_spare(save.shard, std::exchange(old->second, save.serial));
        }
        save.on_saved();
    }
}

void SnapshotFiles::drop(ShardId shard) {
    finish_saves();
    const auto dropped = current_.extract(shard);
    if (dropped.empty()) return;
    // Its spares go too, or one of them would count as its snapshot after a restart.
    std::erase_if(spares_, [&](const Spare& spare) { return spare.last_shard == shard && fs::remove(spare.path); });
    fs::remove(folder_.snapshot(shard, dropped.mapped()));
}

void SnapshotFiles::add_spare(ShardId shard, Serial serial) {
    const fs::path path = folder_.snapshot(shard, serial);
    spares_.push_back({path, shard, fs::file_size(path)});
    if (spares_.size() <= most_spares) return;
    fs::remove(spares_.front().path);
    spares_.erase(spares_.begin());
}

// The largest that would not waste much. It grows if it is too small.
fs::path SnapshotFiles::take_spare(std::uint64_t bytes) {
    auto best = spares_.end();
    for (auto spare = spares_.begin(); spare != spares_.end(); ++spare) {
        if (spare->bytes > 2 * whole_pages(bytes)) continue;
        if (best == spares_.end() || spare->bytes > best->bytes) best = spare;
    }
    if (best == spares_.end()) return folder_.path / fmt::format("snapshot-draft-{}", unfinished_.size());
    fs::path path = std::move(best->path);
    spares_.erase(best);
    return path;
}

}  // namespace tandem::storage
