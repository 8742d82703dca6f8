#include "storage/scan.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "storage/block.hpp"

namespace tandem::storage {
namespace {

constexpr std::size_t scan_threads = 4;

bool selected(const Selection& selection, const Entry& entry, WriteNumber write) {
    const auto listed = selection.shards.find(entry.shard);
    if (listed == selection.shards.end()) return selection.other_shards;
    return entry.position > listed->second.after && write >= listed->second.first_write;
}

}  // namespace

ByShard<Found> scan_segment(const Folder& folder, Extent extent, const Selection& selection, Pages& scratch) {
    const os::File file = open_direct(folder.segment(extent.serial), O_RDONLY);
    scratch.load(file, 0, std::min(extent.bytes, file.size()));
    ByShard<Found> found;
    Buffer plain;
    const std::size_t damaged = for_each_block(scratch.view(), folder.cluster, extent.serial, [&](const Block& block) {
        const WriteNumber write = extent.inherited ? 0 : block.header.write;
        for_each_entry(plain_payload(block, plain), [&](const Entry& entry, ByteView bytes) {
            if (!selected(selection, entry, write)) return;
            Found& of_shard = found[entry.shard];
            of_shard.highest = std::max(of_shard.highest, entry.position);
            of_shard.entries += bytes;
        });
    });
    if (damaged != 0) spdlog::warn("{} is damaged in {} places; the rest of it is used", file.path().native(), damaged);
    return found;
}

std::vector<ByShard<Found>> scan_segments(const Folder& folder, std::span<const Extent> extents,
                                          const Selection& selection) {
    std::vector<ByShard<Found>> found(extents.size());
    std::atomic<std::size_t> next = 0;
    std::vector<std::future<void>> threads(std::min(scan_threads, extents.size()));
    for (auto& thread : threads) {
        thread = std::async(std::launch::async, [&] {
            Pages scratch;
            for (std::size_t place = next++; place < extents.size(); place = next++) {
                found[place] = scan_segment(folder, extents[place], selection, scratch);
            }
        });
    }
    for (auto& thread : threads) thread.get();
    return found;
}

}  // namespace tandem::storage
