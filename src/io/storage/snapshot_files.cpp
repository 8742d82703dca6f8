#include "io/storage/snapshot_files.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/running_hash.hpp"
#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

// These bound how long the first of several saves waits for the others.
constexpr std::size_t most_unfinished = 16;
constexpr std::uint64_t most_unfinished_bytes = std::uint64_t{32} << 20U;

SnapshotFile extended(const SnapshotFile& file, const SnapshotSummary& summary) {
    return {file.shard, file.serial, file.end + page_bytes + whole_pages(summary.bytes), summary.checksum};
}

// A base or an increment.
struct Part {
    SnapshotFile before;
    SnapshotSummary summary;
};

// Up to the first whose summary is missing or damaged.
std::vector<Part> list_parts(const os::File& file, const Folder& folder, SnapshotFile so_far) {
    std::vector<Part> parts;
    for (Pages page;;) {
        page.load(file, so_far.end, page_bytes);
        const auto block = parse_block(page.view(), {folder.cluster, so_far.serial, so_far.end});
        if (!block || wire::Fixed64{block->header.write} != so_far.last_checksum) return parts;
        const auto summary = wire::decode<SnapshotSummary>(block->payload);
        if (!summary || summary->shard != so_far.shard || summary->bytes > file.size()) return parts;
        parts.push_back({so_far, *summary});
        so_far = extended(so_far, *summary);
    }
}

std::vector<Part> list_parts(const Folder& folder, ShardId shard, Serial serial) {
    const auto file = open_stored(folder.snapshot(shard, serial));
    return file ? list_parts(*file, folder, {shard, serial}) : std::vector<Part>();
}

// False if the pieces turn out to be damaged. `load` is as Pages::load.
bool read_part(const auto& load, const Part& part, const std::function<void(ByteView)>& on_piece) {
    const std::uint64_t start = part.before.end + page_bytes;
    RunningHash hash;
    Pages piece;
    for (std::uint64_t done = 0; done < part.summary.bytes; done += transfer_bytes) {
        const std::size_t wanted = std::min<std::uint64_t>(transfer_bytes, part.summary.bytes - done);
        load(piece, start + done, wanted);
        if (piece.size() != wanted) return false;
        hash.add(piece.view());
        on_piece(piece.view());
    }
    return wire::Fixed64{hash.value()} == part.summary.checksum;
}

}  // namespace

std::optional<Holdings> load_snapshot(const Folder& folder, ShardId shard, Serial serial, Shelf& shelf,
                                      std::optional<Position> through) {
    const auto file = open_stored(folder.snapshot(shard, serial));
    auto parts = file ? list_parts(*file, folder, {shard, serial}) : std::vector<Part>();
    while (through && !parts.empty() && parts.back().summary.position > *through) parts.pop_back();
    if (parts.empty()) return std::nullopt;
    std::uint64_t bytes = 0;
    for (const Part& part : parts) bytes += part.summary.bytes;
    const BinPtr bin = shelf.take_bin();
    char* const start = bin->open(bytes);
    std::optional<Position> position;
    std::uint64_t sound = 0;
    const auto load = [&](Pages& piece, std::uint64_t offset, std::size_t size) { piece.load(*file, offset, size); };
    for (const Part& part : parts) {
        char* next = start + sound;
        if (!read_part(load, part, [&](ByteView piece) { next += piece.copy(next, piece.size()); })) break;
        position = part.summary.position;
        sound += part.summary.bytes;
    }
    if (!position) return std::nullopt;
    bin->open(sound);
    return Holdings{.snapshot_position = *position, .snapshot = bin->view(), .bin = bin};
}

std::vector<Position> list_positions(const Folder& folder, ShardId shard, Serial serial) {
    std::vector<Position> positions;
    for (const Part& part : list_parts(folder, shard, serial)) positions.push_back(part.summary.position);
    return positions;
}

SnapshotFile find_end(const Folder& folder, ShardId shard, Serial serial) {
    const std::vector<Part> parts = list_parts(folder, shard, serial);
    return parts.empty() ? SnapshotFile{shard, serial} : extended(parts.back().before, parts.back().summary);
}

void cut_off(const Folder& folder, const SnapshotFile& file) {
    const fs::path path = folder.snapshot(file.shard, file.serial);
    if (file.end == 0 || size_if_any(path) <= file.end) return;
    fs::resize_file(path, file.end);
    os::File(path, O_WRONLY).sync();
}

bool is_intact(const Folder& folder, const SnapshotFile& file, const std::function<void(ByteView)>& on_piece) {
    const auto load = [&](Pages& piece, std::uint64_t offset, std::size_t size) {
        piece.clear();
        if (const auto opened = open_stored(folder.snapshot(file.shard, file.serial)))
            piece.load(*opened, offset, size);
    };
    for (const Part& part : list_parts(folder, file.shard, file.serial)) {
        if (!read_part(load, part, on_piece)) return false;
        if (extended(part.before, part.summary).end == file.end) return true;
    }
    return false;
}

SnapshotFiles::SnapshotFiles(Folder folder, const Listing& listing, PastFiles& past)
    : folder_(std::move(folder)), past_(past) {
    // A box that was drained has no others, and a serial that came again would replace a part of the past.
    for (const PastFiles::File& file : past_.files()) {
        if (file.kind == PastFiles::Kind::snapshot) highest_ = std::max(highest_, file.serial);
    }
    for (const auto& [shard, serials] : listing.snapshots) {
        const Serial newest = *serials.rbegin();
        current_[shard] = {shard, newest};
        highest_ = std::max(highest_, newest);
        for (const Serial serial : serials) {
            if (serial != newest) past_.keep_snapshot(shard, serial);
        }
    }
}

std::vector<SnapshotOutline> SnapshotFiles::survey() {
    std::vector<SnapshotOutline> outlines;
    std::vector<fs::path> with_increments;
    for (auto& [shard, current] : current_) {
        const auto file = open_stored(folder_.snapshot(shard, current.serial));
        const auto parts = file ? list_parts(*file, folder_, current) : std::vector<Part>();
        if (parts.empty()) continue;
        if (parts.size() > 1) with_increments.push_back(file->path());
        current = extended(parts.back().before, parts.back().summary);
        SnapshotOutline& outline = outlines.emplace_back(shard, parts[0].summary.position, parts[0].summary.bytes);
        for (const Part& part : std::span(parts).subspan(1)) outline.add(part.summary.position, part.summary.bytes);
    }
    sync_stored(with_increments);  // A host that was killed may have left the last summary unsynced.
    return outlines;
}

Holdings SnapshotFiles::load(ShardId shard, Shelf& shelf) {
    finish_saves_of(shard);
    const auto found = current_.find(shard);
    if (found == current_.end()) return {};
    const Serial serial = found->second.serial;
    if (auto holdings = load_snapshot(folder_, shard, serial, shelf)) return std::move(*holdings);
    spdlog::warn("{} is damaged; shard {} needs another box's copy", folder_.snapshot(shard, serial).native(), shard);
    return {};
}

SnapshotFile SnapshotFiles::file_of(ShardId shard) {
    finish_saves_of(shard);
    return current_.at(shard);
}

fs::path SnapshotFiles::free_draft() const {
    for (std::size_t number = 0;; ++number) {
        fs::path draft = folder_.draft(number);
        if (std::ranges::none_of(unfinished_, [&](const Unfinished& save) { return save.file.path() == draft; }))
            return draft;
    }
}

SnapshotFiles::Unfinished SnapshotFiles::begin_base(const Save& save) {
    const auto spare = past_.take_spare(PastFiles::Kind::snapshot, page_bytes + save.bytes->view().size());
    os::File file = direct({spare.value_or(free_draft()), O_WRONLY | O_CREAT});
    return {{save.shard, ++highest_}, {save.shard, save.position}, std::move(file), save.on_saved};
}

SnapshotFiles::Unfinished SnapshotFiles::begin_increment(const Save& save) {
    if (std::ranges::any_of(unfinished_, [&](const Unfinished& each) { return each.summary.shard == save.shard; })) {
        finish_written();
    }
    const SnapshotFile& before = current_.at(save.shard);
    // If somebody has removed the file, the scrubber finds that its base is missing.
    os::File file = direct({folder_.snapshot(save.shard, before.serial), O_WRONLY | O_CREAT});
    return {before, {save.shard, save.position}, std::move(file), save.on_saved};
}

std::size_t SnapshotFiles::write_piece() {
    const Save& first = unwritten_.front();
    if (!writing_) {
        writing_.emplace(first.is_increment ? begin_increment(first) : begin_base(first));
        hash_ = std::make_unique<RunningHash>();
    }
    Unfinished& save = *writing_;
    piece_.clear();
    piece_.append(first.bytes->view().substr(save.summary.bytes, transfer_bytes));
    const std::size_t bytes = piece_.size();
    hash_->add(piece_.view());
    piece_.pad();
    save.file.write_at(save.before.end + page_bytes + save.summary.bytes, piece_.view());
    save.summary.bytes += bytes;
    if (save.summary.bytes < first.bytes->view().size()) return bytes;

    save.summary.checksum = wire::Fixed64{hash_->value()};
    if (save.before.end == 0) write_summary(save);
    unfinished_bytes_ += save.summary.bytes;
    unfinished_.push_back(std::move(save));
    writing_.reset();
    unwritten_.pop_front();
    if (unfinished_.size() >= most_unfinished || unfinished_bytes_ >= most_unfinished_bytes) finish_written();
    return bytes;
}

void SnapshotFiles::finish_saves() {
    while (has_unwritten()) write_piece();
    finish_written();
}

void SnapshotFiles::finish_saves_of(ShardId shard) {
    while (std::ranges::count(unwritten_, shard, &Save::shard) != 0) write_piece();
    finish_written();
}

void SnapshotFiles::write_summary(const Unfinished& save) {
    begin_block(piece_);
    piece_.append(wire::encode(save.summary));
    seal_block(piece_, {folder_.cluster, save.before.serial, save.before.end},
               static_cast<WriteNumber>(save.before.last_checksum));
    save.file.write_at(save.before.end, piece_.view());
}

void SnapshotFiles::finish_written() {
    if (unfinished_.empty()) return;
    const std::vector<Unfinished> saves = std::exchange(unfinished_, {});
    unfinished_bytes_ = 0;
    std::vector<const os::File*> files(saves.size());
    std::ranges::transform(saves, files.begin(), [](const Unfinished& save) { return &save.file; });
    os::sync_together(files);

    const os::File folder(folder_.path, O_RDONLY | O_DIRECTORY);
    files.clear();
    for (const Unfinished& save : saves) {
        if (save.before.end == 0) {
            fs::rename(save.file.path(), folder_.snapshot(save.before.shard, save.before.serial));
        } else {
            write_summary(save);
            files.push_back(&save.file);
        }
    }
    if (files.size() < saves.size()) files.push_back(&folder);
    os::sync_together(files);

    for (const Unfinished& save : saves) {
        const SnapshotFile old = std::exchange(current_[save.before.shard], extended(save.before, save.summary));
        if (old.serial != 0 && old.serial != save.before.serial) past_.keep_snapshot(old.shard, old.serial);
        save.on_saved();
    }
}

void SnapshotFiles::drop(ShardId shard) {
    finish_saves();
    const auto dropped = current_.extract(shard);
    if (!dropped.empty()) past_.keep_snapshot(shard, dropped.mapped().serial);
}

void SnapshotFiles::cut_off_all() {
    finish_saves();
    for (std::size_t number = 0; number < most_unfinished; ++number) fs::remove(folder_.draft(number));
    for (const auto& [shard, file] : current_) cut_off(folder_, file);
}

}  // namespace tandem::storage
