#include "cluster/erasure_ledger.hpp"

#include <array>
#include <utility>

#include "base/box_ids.hpp"
#include "base/hash.hpp"

namespace tandem {

void ErasureLedger::add(std::span<const LedgerEntry> erased) {
    for (const LedgerEntry& entry : erased) {
        const bool has_new_key = note_key(entry);
        if (note_rank(entry) || has_new_key) entries_.push_back(entry);
    }
}

bool ErasureLedger::note_rank(const LedgerEntry& entry) {
    const auto name = static_cast<std::uint64_t>(entry.process.hash);
    const Rank rank{entry.process.mark, !entry.remains.producers.empty()};
    const auto [known, is_new] = latest_.try_emplace(name, rank);
    if (!is_new) {
        if (rank <= known->second) return false;
        digest_ ^= hash64(wire::encode(std::exchange(known->second, rank)), name);
    }
    digest_ ^= hash64(wire::encode(rank), name);
    return true;
}

bool ErasureLedger::note_key(const LedgerEntry& entry) {
    if (!entry.remains.key) return false;
    const std::uint64_t use = hash64(wire::encode(entry.process), static_cast<std::uint64_t>(entry.remains.key->once));
    if (!keys_.insert(use).second) return false;
    digest_ ^= use;
    return true;
}

void ErasureLedger::on_map(MapPtr map) {
    map_ = std::move(map);
    add(map_->since_10().for_ledgers);
    for (const ErasedProcess& process : map_->later.since_9.erased) add(std::array{LedgerEntry{process}});
}

std::set<BoxId> ErasureLedger::take_boxes_to_ask(std::optional<BoxId> coordinator) {
    if (!is_shared()) return {};
    if (coordinator && coordinator != self_) differing_.insert(*coordinator);
    return std::exchange(differing_, {});
}

std::set<BoxId> ErasureLedger::unread_boxes() const {
    if (!is_shared() || map_->later.set_back.empty()) return {};
    return unread_since(std::ranges::max(map_->later.set_back, {}, &SetBack::since).since);
}

std::set<BoxId> ErasureLedger::unread_since(std::uint64_t map_version) const {
    std::set<BoxId> unread;
    if (!is_shared()) return unread;
    for (const BoxId box : box_ids(map_->boxes.size())) {
        const bool is_read = box == self_ || (sources_.contains(box) && sources_.at(box).whole_in >= map_version);
        if (map_->boxes[box].serves() && !is_read) unread.insert(box);
    }
    return unread;
}

errand::AskLedger ErasureLedger::question_for(BoxId box) const {
    return {incarnation_, map_ ? map_->version : 0, wire::Fixed64{digest_},
            sources_.contains(box) ? sources_.at(box).read : LedgerPlace{}};
}

errand::LedgerPage ErasureLedger::answer(BoxId asker, const errand::AskLedger& ask) {
    std::size_t first = entries_.size();
    if (ask.digest != wire::Fixed64{digest_}) {
        differing_.insert(asker);
        first = ask.from.incarnation == incarnation_ ? std::min<std::size_t>(ask.from.entries, first) : 0;
    }
    const auto page = first_page_of(std::span(entries_).subspan(first));
    const std::size_t end = first + page.size();
    return {ask, {page.begin(), page.end()}, {incarnation_, end}, end == entries_.size()};
}

bool ErasureLedger::on_page(BoxId from, const errand::LedgerPage& page) {
    if (page.asked.asker != incarnation_) return false;  // That run had the entries before these.
    add(page.entries);
    Source& source = sources_[from];
    // Each regular question would otherwise begin another chain of them.
    const bool is_further = page.end.incarnation != source.read.incarnation || page.end.entries > source.read.entries;
    if (is_further) source.read = page.end;
    if (page.is_last) source.whole_in = std::max(source.whole_in, page.asked.map_version);
    return is_further && !page.is_last;
}

}  // namespace tandem
