// The end of one copy's log, in memory and without a hole. It has every entry after the commit point, and as many
// before it as the node or a late member may still need.
#pragma once

#include <algorithm>

#include "base/check.hpp"
#include "base/fifo.hpp"
#include "protocol/store.hpp"
#include "replication/log/entry_bytes.hpp"

namespace tandem {

class Log {
public:
    // Everything through `base` is committed and lies elsewhere.
    void start_after(Position base) {
        *this = Log{};
        base_ = base;
        committed_ = durable_ = base.index;
    }

    [[nodiscard]] Position base() const { return base_; }
    [[nodiscard]] LogIndex last() const { return base_.index + slots_.size(); }
    [[nodiscard]] LogIndex committed() const { return committed_; }
    [[nodiscard]] LogIndex durable() const { return durable_; }
    [[nodiscard]] std::size_t bytes() const { return bytes_.end() - bytes_.begin(); }
    [[nodiscard]] std::uint64_t bytes_ever() const { return bytes_.end(); }  // Since `start_after`.
    [[nodiscard]] Term term_at(LogIndex index) const { return index == base_.index ? base_.term : slot(index).term; }

    [[nodiscard]] Position position_at(LogIndex index) const { return {term_at(index), index}; }
    [[nodiscard]] Position last_position() const { return position_at(last()); }
    [[nodiscard]] bool contains(Position position) const {
        return position.index >= base_.index && position.index <= last() && term_at(position.index) == position.term;
    }
    // The last entry here that can be in a log which ends at `position`, or else the base. Terms never fall in a log.
    [[nodiscard]] LogIndex last_that_may_lead_to(Position position) const {
        LogIndex index = std::clamp(position.index, base_.index, last());
        while (index > base_.index && term_at(index) > position.term) index = index - 1;
        return index;
    }
    // The earliest entry, from `least` on, after which no more than so many bytes follow.
    [[nodiscard]] LogIndex first_within(std::size_t bytes, LogIndex least = {}) const {
        LogIndex index = std::max(base_.index, least);
        while (bytes_.end() - end_of(index) > bytes) index = index + 1;
        return index;
    }
    // Of the entries that cannot be forgotten yet.
    [[nodiscard]] std::size_t unsettled_bytes() const { return bytes_.end() - end_of(std::min(committed_, durable_)); }

    // These two are for the entries in (after, through]. A view may lie in `scratch`.
    [[nodiscard]] std::size_t bytes_between(LogIndex after, LogIndex through) const {
        const std::uint64_t from = end_of(after);
        const std::uint64_t to = end_of(through);
        return (to < from ? bytes_.end() : to) - from;
    }
    [[nodiscard]] ByteView between(LogIndex after, LogIndex through, Buffer& scratch) const {
        return bytes_.view(end_of(after), end_of(after) + bytes_between(after, through), scratch);
    }
    [[nodiscard]] ByteView entry(LogIndex index) const {
        Buffer never_needed;
        return between(index - 1, index, never_needed);
    }

    void append(const Entry& entry, ByteView bytes, WriteNumber write) {
        TANDEM_CHECK(entry.position.index == last() + 1);
        bytes_.append(bytes);
        slots_.push_back({bytes_.end(), write, entry.position.term});
    }

    void cut_after(LogIndex index) {
        TANDEM_CHECK(index >= committed_);
        bytes_.cut_from(end_of(index));
        while (last() > index) slots_.pop_back();
        durable_ = std::min(durable_, index);
    }

    void note_synced(WriteNumber through) {
        while (durable_ < last() && slot(durable_ + 1).write <= through) durable_ = durable_ + 1;
    }

    void commit_through(LogIndex index) {
        TANDEM_CHECK(index >= committed_ && index <= last());
        committed_ = index;
    }

    void forget_through(LogIndex index) {
        TANDEM_CHECK(index <= committed_ && index <= durable_);
        bytes_.forget_before(end_of(index));
        const Position base = position_at(index);
        for (auto count = index - base_.index; count > 0; --count) slots_.pop_front();
        base_ = base;
    }

private:
    struct Slot {
        std::uint64_t end = 0;
        WriteNumber write = 0;
        Term term{};
    };

    [[nodiscard]] const Slot& slot(LogIndex index) const {
        TANDEM_CHECK(index > base_.index && index <= last());
        return slots_[index - base_.index - 1];
    }
    [[nodiscard]] std::uint64_t end_of(LogIndex index) const {
        return index == base_.index ? bytes_.begin() : slot(index).end;
    }

    Position base_;
    LogIndex committed_{};
    LogIndex durable_{};
    EntryBytes bytes_;
    Fifo<Slot> slots_;
};

}  // namespace tandem
