// Each write of the journal is a block and then an end page, and the next write begins on that page. A write is
// complete only once it has replaced the end page before it. So a segment that ends in an intact one has lost nothing
// that was reported as synced, and no commit need wait for the high-water mark (journal/one-sync.md).
#pragma once

#include "io/storage/block.hpp"
#include "io/storage/folder.hpp"

namespace tandem::storage {

// `write` is a sealed block for that place, or is empty for a segment that has no block yet.
void append_end_page(Pages& write, BlockPlace place);

// What a segment may have lost after `offset`, where its last intact block ends. It blocks.
TailLoss examine_ending(const Folder& folder, Serial segment, std::uint64_t offset);

}  // namespace tandem::storage
