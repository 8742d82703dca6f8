// The bytes of a log's entries, by their offsets since the log began. They lie in small blocks, so a log that keeps
// much is never copied, takes no more memory than it holds, and reuses what other logs have freed
// (journal/fresh-memory.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "base/fifo.hpp"

namespace tandem {

class EntryBytes {
public:
    [[nodiscard]] std::uint64_t begin() const { return begin_; }
    [[nodiscard]] std::uint64_t end() const { return end_; }

    // An entry is never divided.
    void append(ByteView entry) {
        if (blocks_.empty() || blocks_.back().room() < entry.size()) add_block(entry.size());
        blocks_.back().bytes.append(entry);
        end_ += entry.size();
    }

    // They are joined in `scratch` unless they lie in one block. Valid until either changes.
    [[nodiscard]] ByteView view(std::uint64_t from, std::uint64_t to, Buffer& scratch) const {
        TANDEM_CHECK(begin_ <= from && from <= to && to <= end_);
        if (from == to) return {};
        auto block = std::ranges::upper_bound(blocks_, from, {}, &Block::start) - 1;
        const ByteView first = block->bytes.view().substr(from - block->start, to - from);
        if (first.size() == to - from) return first;
        scratch.clear();
        scratch.reserve(to - from);
        scratch.append(first);
        for (++block; block != blocks_.end() && block->start < to; ++block)
            scratch.append(block->bytes.view().substr(0, to - block->start));
        return scratch.view();
    }

    void cut_from(std::uint64_t offset) {
        end_ = offset;
        while (!blocks_.empty() && blocks_.back().start >= offset) blocks_.pop_back();
        if (!blocks_.empty()) blocks_.back().bytes.truncate(offset - blocks_.back().start);
    }

    void forget_before(std::uint64_t offset) {
        begin_ = offset;
        for (; !blocks_.empty() && blocks_.front().end() <= offset; blocks_.pop_front()) {
            Block& first = blocks_.front();
            if (blocks_.size() == 1 && first.bytes.capacity() <= largest_idle_block) {
                first.bytes.clear();
                first.start = offset;
                return;
            }
            Buffer().swap(first.bytes);
        }
    }

private:
    static constexpr std::size_t smallest_block = std::size_t{1} << 10U;
    static constexpr std::size_t largest_idle_block = std::size_t{32} << 10U;
    static constexpr std::size_t largest_block = std::size_t{256} << 10U;  // Unless one entry is larger.

    struct Block {
        std::uint64_t start = 0;
        Buffer bytes;

        [[nodiscard]] std::uint64_t end() const { return start + bytes.size(); }
        [[nodiscard]] std::size_t room() const { return bytes.capacity() - bytes.size(); }
    };

    void add_block(std::size_t least) {
        if (!blocks_.empty() && blocks_.back().bytes.empty()) blocks_.pop_back();
        Block block{end_};
        block.bytes.reserve(std::max(least, std::clamp(end_ - begin_ + 4 * least, smallest_block, largest_block)));
        blocks_.push_back(std::move(block));
    }

    std::uint64_t begin_ = 0;
    std::uint64_t end_ = 0;
    Fifo<Block> blocks_;  // Only the last can be empty.
};

}  // namespace tandem
