// The units of a cut that were saved because they were about to change. They can come to the whole shard, so they lie
// beside the processes at rest, and count towards the same budget.
#pragma once

#include <vector>

#include "runtime/state/resting.hpp"

namespace tandem::runtime {

class SavedUnits {
public:
    explicit SavedUnits(RecordStore& store) : store_(store) {}
    SavedUnits(const SavedUnits&) = delete;
    SavedUnits& operator=(const SavedUnits&) = delete;
    ~SavedUnits() {
        drop_slots_below(addresses_.size());
        store_.close(open_);
    }

    // These units will never be added, and take no room. Call it before any later one is added.
    void leave_out(std::uint64_t first, std::uint64_t end) {
        gap_first_ = first;
        gap_end_ = end;
    }
    [[nodiscard]] bool contains(std::uint64_t unit) const {
        return !is_left_out(unit) && slot_of(unit) < addresses_.size() && addresses_[slot_of(unit)].is_set != 0;
    }
    // It must be new, and not below those that have been dropped.
    void add(std::uint64_t unit, ByteView bytes) {
        addresses_.resize(std::max(addresses_.size(), slot_of(unit) + 1));
        addresses_[slot_of(unit)] = store_.add(open_, bytes);
    }
    // For a process at rest, whose record is not read until the unit is. The unit's own bytes are only its name.
    void add_pinned(std::uint64_t unit, ByteView name, RestingRecords::Packed record) {
        add(unit, name);
        pinned_.resize(addresses_.size());
        pinned_[slot_of(unit)] = record;
        store_.pin(record.address);
    }
    [[nodiscard]] const RestingRecords::Packed* pinned(std::uint64_t unit) const {
        const std::uint64_t slot = slot_of(unit);
        return !is_left_out(unit) && is_pinned(slot) ? &pinned_[slot] : nullptr;
    }
    void read(std::uint64_t unit, Buffer& out) const { store_.read(addresses_[slot_of(unit)], out); }
    void prefetch(std::uint64_t unit) const {
        store_.prefetch(addresses_[slot_of(unit)]);
        if (const RestingRecords::Packed* const record = pinned(unit)) store_.prefetch(record->address);
    }
    void drop_below(std::uint64_t unit) { drop_slots_below(slot_of(unit)); }

private:
    [[nodiscard]] bool is_left_out(std::uint64_t unit) const { return gap_first_ <= unit && unit < gap_end_; }
    [[nodiscard]] std::uint64_t slot_of(std::uint64_t unit) const {
        return unit - (std::clamp(unit, gap_first_, gap_end_) - gap_first_);
    }
    [[nodiscard]] bool is_pinned(std::uint64_t slot) const {
        return slot < pinned_.size() && pinned_[slot].address.is_set != 0;
    }
    void drop_slots_below(std::uint64_t slot) {
        for (; dropped_ < std::min(slot, addresses_.size()); ++dropped_) {
            if (addresses_[dropped_].is_set != 0) store_.release(std::exchange(addresses_[dropped_], {}));
            if (is_pinned(dropped_)) store_.release(std::exchange(pinned_[dropped_], {}).address);
        }
    }

    RecordStore& store_;
    RecordStore::RunNumber open_ = 0;
    std::uint64_t gap_first_ = 0;
    std::uint64_t gap_end_ = 0;
    std::vector<RecordStore::Address> addresses_;  // By slot, which is the unit without the gap.
    std::vector<RestingRecords::Packed> pinned_;   // The same.
    std::uint64_t dropped_ = 0;                    // The slots before this one.
};

}  // namespace tandem::runtime
