// The records that one shard keeps for one consumer, oldest first. All but the newest lie in blocks, which spill to
// disk and never change. So a snapshot or a cut holds on to a block instead of copying it, and an increment has only
// the new ones.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "base/spill.hpp"
#include "protocol/consumer_requests.hpp"

namespace tandem::runtime {

// Where new blocks go, and the entry that makes them.
struct BlockSite {
    Spill& spill;
    LogIndex entry{};
};

class Block {
public:
    // `kept` is one or more KeptRecords.
    Block(BlockSite site, ByteView kept);

    [[nodiscard]] Buffer read() const;

    std::uint64_t checksum;  // Its name in a snapshot.
    LogIndex made_in;        // Not part of the state: a loaded block counts as made when it was loaded.
    std::size_t bytes;
    std::uint64_t records = 0;
    Stamp first;
    StreamPosition last;

private:
    std::list<Spill::Page> pages_;
};
using BlockPtr = std::shared_ptr<const Block>;

// Calls `use` with each KeptRecord and its bytes. False if they are malformed.
bool for_each_kept(ByteView records, const auto& use) {
    for (wire::Reader in(records); !in.done(); records = in.rest()) {
        const auto record = in.get<KeptRecord>();
        if (!in.ok()) return false;
        use(record, records.substr(0, records.size() - in.rest().size()));
    }
    return true;
}

// Those of the KeptRecords that follow the position.
ByteView kept_after(ByteView records, StreamPosition after);

using ProcessFilter = std::function<bool(ByteView process)>;

class Backlog {
public:
    [[nodiscard]] std::uint64_t records() const { return block_records_ + tail_records_; }
    [[nodiscard]] std::uint64_t bytes() const { return block_bytes_ + tail_.size(); }
    // Only if there are records.
    [[nodiscard]] Stamp oldest() const;
    [[nodiscard]] const std::deque<BlockPtr>& blocks() const { return blocks_; }
    [[nodiscard]] ByteView tail() const { return tail_.view(); }

    void append(BlockSite site, const KeptRecord& record);
    // Only while the tail is empty.
    void append(BlockPtr block);
    // Fills the page with the records that follow `after`. If it has no room for all, returns where it stopped.
    std::optional<StreamPosition> read(StreamPosition after, std::size_t page_bytes, Buffer& page) const;

    // Of the records that follow `after`. `oldest` is the first one's stamp, if there is one.
    struct Measure {
        std::uint64_t records = 0;
        std::uint64_t bytes = 0;
        Stamp oldest = 0;
    };
    [[nodiscard]] Measure measure_after(StreamPosition after) const;

    void drop_through(BlockSite site, StreamPosition last);
    // Looks at so many blocks from the `first` on, where the tail counts as the last.
    void drop_among(BlockSite site, std::size_t first, std::size_t count,
                    const std::function<bool(StreamPosition)>& is_dropped);
    // The edits must leave the records in order.
    void rewrite_after(BlockSite site, StreamPosition after, const std::function<void(KeptRecord&)>& edit);
    [[nodiscard]] Backlog part(BlockSite site, const ProcessFilter& is_kept) const;
    [[nodiscard]] Backlog share() const;
    // After records of several shards have been appended.
    void sort(BlockSite site);

private:
    void pop_block();

    std::deque<BlockPtr> blocks_;
    std::uint64_t block_records_ = 0;
    std::uint64_t block_bytes_ = 0;
    Buffer tail_;
    std::uint64_t tail_records_ = 0;
};

}  // namespace tandem::runtime
