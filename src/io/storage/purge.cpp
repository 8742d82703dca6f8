#include "io/storage/purge.hpp"

#include <fcntl.h>

#include <algorithm>

#include "io/storage/scan.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

struct Note {
    ErasureNumber finished = 0;
    std::vector<ShardId> stored;
    bool has_lost_count = false;
};

Note read_note(const Folder& folder) {
    if (!fs::exists(folder.purge_note())) return {};
    Pages pages;
    if (const auto file = open_stored(folder.purge_note())) pages.load(*file, 0, file->size());
    const auto block = parse_block(pages.view(), {folder.cluster});
    return (block ? wire::decode<Note>(block->payload) : std::nullopt).value_or(Note{.has_lost_count = true});
}

void write_note(const Folder& folder, const Note& note) {
    Pages block;
    begin_block(block);
    block.append(wire::encode(note));
    seal_block(block, {folder.cluster});
    os::replace_file(folder.purge_note(), block.view());
}

// One block for each shard's entries. Only a replay reads it from now on, which takes them in any order.
std::vector<ShardId> cleanse_segment(const Folder& past, Serial serial, std::span<const Erasure> erasures) {
    Selection wanted{.other_shards = true};
    for (const Erasure& erasure : erasures) wanted.shards[erasure.shard].after = erasure.through;
    const fs::path draft = past.draft(0);
    const os::File file = direct({draft, O_WRONLY | O_CREAT | O_TRUNC});
    std::uint64_t offset = 0;
    Pages block;
    std::vector<ShardId> shards;
    for (const auto& [shard, found] : scan_segment(past, {serial}, wanted).found) {
        begin_block(block);
        block.append(found.entries);
        shards.push_back(shard);
        seal_block(block, {past.cluster, serial, offset});
        file.write_at(std::exchange(offset, offset + block.size()), block.view());
    }
    file.sync();
    fs::rename(draft, past.segment(serial));
    if (offset == 0) fs::remove(past.segment(serial));
    return shards;
}

// Returns the shards whose bytes may be left.
std::vector<ShardId> cleanse_file(const Folder& past, const PastFiles::File& file, std::span<const Erasure> erasures) {
    if (file.kind == PastFiles::Kind::segment) return cleanse_segment(past, file.serial, erasures);
    const bool is_purged = std::ranges::count(erasures, file.shard, &Erasure::shard) != 0;
    // One that is not intact may be a spare that another shard's snapshot had begun to overwrite.
    const SnapshotFile whole = find_end(past, file.shard, file.serial);
    if (!is_purged && is_intact(past, whole, [](ByteView /*piece*/) {})) {
        cut_off(past, whole);
    } else {
        fs::remove(past.snapshot(file.shard, file.serial));
    }
    return {file.shard};
}

bool may_hold_any_of(const PastFiles::File& file, std::span<const Erasure> erasures) {
    const auto is_held = [&](const Erasure& erasure) {
        return std::ranges::count(*file.holds_only, erasure.shard) != 0;
    };
    return !file.holds_only || std::ranges::any_of(erasures, is_held);
}

}  // namespace

Purge::Purge(Parts parts) : parts_(parts) {
    const Note note = read_note(parts_.folder);
    finished_ = noted_ = note.finished;
    stored_.insert(note.stored.begin(), note.stored.end());
    has_lost_count_ = note.has_lost_count;
}

void Purge::save_note(ErasureNumber number) {
    has_new_shards_ = false;
    const Note note{noted_ = number, {stored_.begin(), stored_.end()}, has_lost_count_};
    parts_.keeper.post([this, note] { write_note(parts_.folder, note); });
}

void Purge::save_stored_shards() {
    if (has_new_shards_) save_note(noted_);
}

void Purge::ask_for(std::vector<Erasure> erasures, ErasureNumber number) {
    TANDEM_CHECK(!is_active());
    erasures_ = std::move(erasures);
    number_ = number;
    phase_ = Phase::asked_for;
    parts_.completions.doorbell().ring();
}

void Purge::take_back(ErasureNumber number) {
    finished_ = std::min(finished_, number - 1);
    number_ = std::min(number_, number - 1);
    if (noted_ < number) return;
    save_note(number - 1);
    ++awaited_notes_;
    parts_.keeper.post([this] { parts_.completions.post([this](StoreListener&) { --awaited_notes_; }); });
}

Position Purge::unwanted_through(ShardId shard) const {
    const auto found = std::ranges::find(erasures_, shard, &Erasure::shard);
    return phase_ < Phase::retiring || found == erasures_.end() ? Position{} : found->through;
}

void Purge::advance(bool may_begin, Serial oldest_segment) {
    if (phase_ == Phase::asked_for && may_begin) begin();
    if (phase_ != Phase::retiring) return;
    if (parts_.journal.segment() <= last_tainted_) parts_.journal.move_on();
    if (oldest_segment > last_tainted_) cleanse();
}

void Purge::begin() {
    std::erase_if(erasures_, [&](const Erasure& each) { return !has_lost_count_ && !stored_.contains(each.shard); });
    if (erasures_.empty()) return finish();
    phase_ = Phase::stopping_recycling;
    parts_.keeper.post([this] {
        parts_.snapshots.finish_saves();  // The new bases are on disk before any entry is left out.
        parts_.past.set_recycling(false);
        parts_.completions.post([this, highest = parts_.segments.highest()](StoreListener&) {
            last_tainted_ = highest;
            phase_ = Phase::retiring;
        });
    });
}

// A job for each file, and each posts the next, so that snapshots are saved in between.
void Purge::cleanse() {
    phase_ = Phase::cleansing;
    open_steps_ = 2;
    parts_.reader.post([this] { end_step(); });  // By then it has dropped its sorted copies of the retired segments.
    parts_.keeper.post([this] {
        parts_.past.note_loss();
        parts_.snapshots.cut_off_all();
        // An erasure that is repeated because it took long must not take as long again.
        std::deque<PastFiles::File> files = parts_.past.files();
        std::erase_if(files, [&](const PastFiles::File& file) { return !may_hold_any_of(file, erasures_); });
        cleanse_files(std::move(files));
    });
}

void Purge::cleanse_files(std::deque<PastFiles::File> files) {
    if (files.empty()) {
        fs::remove(parts_.folder.past().draft(0));
        os::sync_folder(parts_.folder.path);
        parts_.past.set_recycling(true);
        parts_.scrubber.await_rest();
        return end_step();
    }
    if (fs::exists(parts_.past.path_of(files.front()))) {
        parts_.past.note_cleansed(files.front(), cleanse_file(parts_.folder.past(), files.front(), erasures_));
    }
    files.pop_front();
    parts_.keeper.post([this, files = std::move(files)]() mutable { cleanse_files(std::move(files)); });
}

void Purge::end_step() {
    parts_.completions.post([this](StoreListener&) {
        if (--open_steps_ == 0) finish();
    });
}

void Purge::finish() {
    phase_ = Phase::cleansing;
    save_note(number_);
    parts_.keeper.post([this] {
        parts_.completions.post([this](StoreListener&) {
            finished_ = number_;
            phase_ = Phase::idle;
        });
    });
}

}  // namespace tandem::storage
