#include "io/storage/scan.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

// The start of a file, of which only the part in use is in memory.
class Window {
public:
    Window(const os::File& file, std::uint64_t most_bytes) : file_(file), size_(std::min(most_bytes, file.size())) {}

    [[nodiscard]] std::size_t size() const { return size_; }
    // From a page boundary, and never before the last call's. Valid until the next.
    ByteView substr(std::size_t offset, std::size_t length) {
        length = std::min(length, size_ - offset);
        if (offset + length > start_ + pages_.size()) {
            start_ = offset;
            pages_.load(file_, offset, std::min(std::max(length, transfer_bytes), size_ - offset));
        }
        return pages_.view().substr(offset - start_, length);
    }

private:
    const os::File& file_;
    std::size_t size_;
    std::size_t start_ = 0;
    Pages pages_;
};

bool selected(const Selection& selection, const Entry& entry, WriteNumber write) {
    const auto listed = selection.shards.find(entry.shard);
    return listed == selection.shards.end() ? selection.other_shards : listed->second.admit(entry.position, write);
}

}  // namespace

ByShard<Found> scan_segment(const Folder& folder, Extent extent, const Selection& selection) {
    const os::File file = direct({folder.segment(extent.serial), O_RDONLY});
    ByShard<Found> found;
    Buffer plain;
    const auto take = [&](const Block& block) {
        const WriteNumber write = extent.inherited ? inherited_write : block.header.write;
        for_each_entry(plain_payload(block, plain), [&](const Entry& entry, ByteView bytes) {
            if (!selected(selection, entry, write)) return;
            Found& of_shard = found[entry.shard];
            of_shard.highest = std::max(of_shard.highest, entry.position);
            if (selection.with_entries) of_shard.entries += bytes;
        });
    };
    const std::size_t damaged = for_each_block(Window(file, extent.bytes), folder.cluster, extent.serial, take);
    if (damaged != 0) spdlog::warn("{} is damaged in {} places; the rest of it is used", file.path().native(), damaged);
    return found;
}

}  // namespace tandem::storage
