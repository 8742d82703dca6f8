#include "runtime/consume/backlog.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace tandem::runtime {
namespace {

// With one more record, usually four pages. Every node of a cluster has pages of one size.
std::size_t full_block_bytes(const Spill& spill) {
    return 4 * spill.page_bytes() - spill.page_bytes() / 16;
}

Stamp first_stamp(ByteView records) {
    return static_cast<Stamp>(wire::Reader(records).get<KeptRecord>().stamp);
}

// Hashes the name only if the stamps are equal.
bool follows(const KeptRecord& record, StreamPosition position) {
    const auto stamp = static_cast<Stamp>(record.stamp);
    return stamp != position.stamp ? stamp > position.stamp : record.position() > position;
}

// How many of the first records, and of their bytes, lie at or before `last`.
std::pair<std::uint64_t, std::size_t> measure_through(ByteView records, StreamPosition last) {
    std::uint64_t count = 0;
    std::size_t bytes = 0;
    for (wire::Reader in(records); !in.done() && !follows(in.get<KeptRecord>(), last); ++count)
        bytes = records.size() - in.rest().size();
    return {count, bytes};
}

}  // namespace

ByteView kept_after(ByteView records, StreamPosition after) {
    return records.substr(measure_through(records, after).second);
}

Block::Block(BlockSite site, ByteView kept)
    : checksum(hash64(kept)), made_in(site.entry), bytes(kept.size()), first(first_stamp(kept)) {
    KeptRecord latest;
    for_each_kept(kept, [&](const KeptRecord& record, ByteView /*bytes*/) {
        latest = record;
        ++records;
    });
    last = latest.position();
    const std::size_t page_bytes = site.spill.page_bytes();
    for (; kept.size() > page_bytes; kept.remove_prefix(page_bytes)) pages_.emplace_back(site.spill, kept);
    std::string padded(kept);
    padded.resize(page_bytes);
    pages_.emplace_back(site.spill, padded);
}

Buffer Block::read() const {
    Buffer padded;
    padded.reserve(bytes);
    for (const Spill::Page& page : pages_) page.append_to(padded);
    padded.truncate(bytes);
    return padded;
}

Stamp Backlog::oldest() const {
    return blocks_.empty() ? first_stamp(tail_.view()) : blocks_.front()->first;
}

void Backlog::append(BlockSite site, const KeptRecord& record) {
    wire::put(tail_, record);
    ++tail_records_;
    if (tail_.size() < full_block_bytes(site.spill)) return;
    append(std::make_shared<const Block>(site, tail_.view()));
    tail_.clear_after_burst();
    tail_records_ = 0;
}

void Backlog::append(BlockPtr block) {
    block_records_ += block->records;
    block_bytes_ += block->bytes;
    blocks_.push_back(std::move(block));
}

std::optional<StreamPosition> Backlog::read(StreamPosition after, std::size_t page_bytes, Buffer& page) const {
    std::optional<StreamPosition> stop;
    const auto take = [&](ByteView records) {
        for (wire::Reader in(records); !stop && !in.done(); records = in.rest()) {
            const auto record = in.get<KeptRecord>();
            if (!in.ok()) return;
            if (!follows(record, after)) continue;
            page.append(records.substr(0, records.size() - in.rest().size()));
            if (page.size() >= page_bytes) stop = record.position();
        }
    };
    auto block = std::ranges::upper_bound(blocks_, after, {}, [](const BlockPtr& each) { return each->last; });
    for (; block != blocks_.end() && !stop; ++block) take((*block)->read().view());
    take(tail_.view());
    return stop;
}

Backlog::Measure Backlog::measure_after(StreamPosition after) const {
    if (records() == 0) return {};
    Measure rest{records(), bytes(), oldest()};
    if (rest.oldest > after.stamp) return rest;
    auto block = blocks_.begin();
    for (; block != blocks_.end() && (*block)->last <= after; ++block) {
        rest.records -= (*block)->records;
        rest.bytes -= (*block)->bytes;
    }
    const Buffer of_block = block == blocks_.end() ? Buffer() : (*block)->read();
    const ByteView first = block == blocks_.end() ? tail_.view() : of_block.view();
    const auto [count, bytes] = measure_through(first, after);
    return {rest.records - count, rest.bytes - bytes, bytes == first.size() ? 0 : first_stamp(first.substr(bytes))};
}

void Backlog::drop_through(BlockSite site, StreamPosition last) {
    while (!blocks_.empty() && blocks_.front()->last <= last) pop_block();
    if (records() == 0 || oldest() > last.stamp) return;
    if (blocks_.empty()) {
        const auto [count, bytes] = measure_through(tail_.view(), last);
        tail_records_ -= count;
        return tail_.consume(bytes);
    }
    const Buffer first = blocks_.front()->read();
    const auto [count, bytes] = measure_through(first.view(), last);
    blocks_.front() = std::make_shared<const Block>(site, first.view().substr(bytes));
    block_records_ -= count;
    block_bytes_ -= bytes;
}

void Backlog::drop_among(BlockSite site, std::size_t first, std::size_t count,
                         const std::function<bool(StreamPosition)>& is_dropped) {
    const bool has_tail = first + count > blocks_.size();
    const auto begin = blocks_.begin() + static_cast<std::ptrdiff_t>(first);
    const auto end = has_tail ? blocks_.end() : begin + static_cast<std::ptrdiff_t>(count);
    Buffer kept;
    bool has_dropped = false;
    const auto sift = [&](const KeptRecord& record, ByteView bytes) {
        if (!is_dropped(record.position())) return kept.append(bytes);
        has_dropped = true;
    };
    for (auto block = begin; block != end; ++block) for_each_kept((*block)->read().view(), sift);
    if (has_tail) for_each_kept(tail_.view(), sift);
    if (!has_dropped) return;

    Backlog rest;
    for_each_kept(kept.view(), [&](const KeptRecord& record, ByteView /*bytes*/) { rest.append(site, record); });
    if (has_tail) {
        tail_.swap(rest.tail_);
        tail_records_ = rest.tail_records_;
    } else if (rest.tail_records_ != 0) {
        rest.append(std::make_shared<const Block>(site, std::exchange(rest.tail_, {}).view()));
    }
    for (auto block = begin; block != end; ++block) {
        block_records_ -= (*block)->records;
        block_bytes_ -= (*block)->bytes;
    }
    block_records_ += rest.block_records_;
    block_bytes_ += rest.block_bytes_;
    blocks_.insert(blocks_.erase(begin, end), rest.blocks_.begin(), rest.blocks_.end());
}

void Backlog::rewrite_after(BlockSite site, StreamPosition after, const std::function<void(KeptRecord&)>& edit) {
    const auto first = std::ranges::upper_bound(blocks_, after, {}, [](const BlockPtr& each) { return each->last; });
    const std::vector<BlockPtr> blocks(first, blocks_.end());
    blocks_.erase(first, blocks_.end());
    const Buffer tail = std::exchange(tail_, {});
    tail_records_ = 0;
    const auto rewrite = [&](KeptRecord record, ByteView /*bytes*/) {
        if (follows(record, after)) edit(record);
        append(site, record);
    };
    for (const BlockPtr& block : blocks) {
        block_records_ -= block->records;
        block_bytes_ -= block->bytes;
        for_each_kept(block->read().view(), rewrite);
    }
    for_each_kept(tail.view(), rewrite);
}

void Backlog::pop_block() {
    block_records_ -= blocks_.front()->records;
    block_bytes_ -= blocks_.front()->bytes;
    blocks_.pop_front();
}

Backlog Backlog::part(BlockSite site, const ProcessFilter& is_kept) const {
    Backlog kept;
    const auto take = [&](const KeptRecord& record, ByteView /*bytes*/) {
        if (is_kept(record.process)) kept.append(site, record);
    };
    for (const BlockPtr& block : blocks_) for_each_kept(block->read().view(), take);
    for_each_kept(tail_.view(), take);
    return kept;
}

Backlog Backlog::share() const {
    Backlog same;
    for (const BlockPtr& block : blocks_) same.append(block);
    same.tail_.append(tail_.view());
    same.tail_records_ = tail_records_;
    return same;
}

void Backlog::sort(BlockSite site) {
    Buffer all;
    for (const BlockPtr& block : blocks_) all.append(block->read().view());
    all.append(tail_.view());
    std::vector<std::pair<StreamPosition, ByteView>> sorted;
    for_each_kept(all.view(),
                  [&](const KeptRecord& record, ByteView bytes) { sorted.emplace_back(record.position(), bytes); });
    std::ranges::sort(sorted);
    *this = Backlog();
    for (const auto& [position, bytes] : sorted) append(site, wire::Reader(bytes).get<KeptRecord>());
}

}  // namespace tandem::runtime
