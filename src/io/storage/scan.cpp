#include "io/storage/scan.hpp"

#include <algorithm>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

// The start of a file, of which only the part in use is in memory.
class Window {
public:
    Window(const os::File& file, std::uint64_t most_bytes, const BeforeReading& before_reading)
        : file_(file), before_reading_(before_reading), size_(std::min(most_bytes, file.size())) {}

    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] std::uint64_t end_of_damage() const { return end_of_damage_; }
    // From a page boundary, and never before the last call's. Valid until the next.
    ByteView substr(std::size_t offset, std::size_t length) {
        length = std::min(length, size_ - offset);
        if (offset + length > start_ + pages_.size()) {
            start_ = offset;
            const std::size_t wanted = std::min(std::max(length, transfer_bytes), size_ - offset);
            if (before_reading_) before_reading_(wanted);
            end_of_damage_ = std::max(end_of_damage_, pages_.load(file_, offset, wanted));
        }
        return pages_.view().substr(offset - start_, length);
    }

private:
    const os::File& file_;
    const BeforeReading& before_reading_;
    std::size_t size_;
    std::size_t start_ = 0;
    std::uint64_t end_of_damage_ = 0;
    Pages pages_;
};

bool selected(const Selection& selection, const Entry& entry, WriteNumber write) {
    const auto listed = selection.shards.find(entry.shard);
    return listed == selection.shards.end() ? selection.other_shards : listed->second.admit(entry.position, write);
}

}  // namespace

Scan scan_segment(const Folder& folder, Extent extent, const Selection& selection,
                  const BeforeReading& before_reading) {
    const std::optional<os::File> file = open_stored(folder.segment(extent.serial));
    if (!file) return {};
    Scan scan{.condition = {file->size()}};
    Condition& condition = scan.condition;
    Buffer plain;
    const auto take = [&](const Block& block) {
        const std::uint64_t offset = block.header.place.offset;
        if (offset != condition.end) condition.end_of_damage = offset;
        condition.end = offset + whole_pages(sizeof block.header + block.payload.size());
        if (selection.shards.empty() && !selection.other_shards) return;
        const WriteNumber write = extent.inherited ? inherited_write : block.header.write;
        for_each_entry(plain_payload(block, plain), [&](const Entry& entry, ByteView bytes) {
            if (!selected(selection, entry, write)) return;
            Found& of_shard = scan.found[entry.shard];
            of_shard.highest = std::max(of_shard.highest, entry.position);
            if (selection.with_entries) of_shard.entries += bytes;
        });
    };
    Window window(*file, extent.bytes, before_reading);
    for_each_block(window, folder.cluster, extent.serial, take);
    condition.end_of_damage = std::max(condition.end_of_damage, window.end_of_damage());
    return scan;
}

}  // namespace tandem::storage
