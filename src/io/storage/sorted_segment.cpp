#include "io/storage/sorted_segment.hpp"

#include "io/storage/block.hpp"

namespace tandem::storage {

SortedSegment::SortedSegment(const Folder& folder, const ByShard<Found>& entries)
    : file_(os::create_unnamed_file(folder.path / "sorted")) {
    Pages block;
    Pages unwritten;
    std::uint64_t end = 0;
    for (const auto& [shard, found] : entries) {
        begin_block(block);
        block.append(found.entries);
        seal_block(block, {.offset = end});
        runs_[shard] = {found.highest, end, block.size()};
        end += block.size();
        unwritten.append(block.view());
        if (unwritten.size() < transfer_bytes && runs_.size() < entries.size()) continue;
        file_.write_at(end - unwritten.size(), unwritten.view());
        unwritten.clear();
    }
}

std::optional<ByShard<Found>> SortedSegment::find(const Selection& selection) const {
    ByShard<Found> found;
    Pages pages;
    for (const auto& [shard, bounds] : selection.shards) {
        const auto listed = runs_.find(shard);
        if (listed == runs_.end() || !bounds.admit(listed->second.highest, inherited_write)) continue;
        const Run& run = listed->second;
        pages.load(file_, run.offset, run.bytes);
        const auto block = parse_block(pages.view(), {.offset = run.offset});
        if (!block) return std::nullopt;
        found[shard] = {run.highest, std::string(block->payload)};
    }
    return found;
}

}  // namespace tandem::storage
