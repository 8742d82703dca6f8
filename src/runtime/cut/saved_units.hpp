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
        drop_below(addresses_.size());
        store_.close(open_);
    }

    [[nodiscard]] bool contains(std::uint64_t unit) const {
        return unit < addresses_.size() && addresses_[unit].is_set != 0;
    }
    // It must be new, and not below those that have been dropped.
    void add(std::uint64_t unit, ByteView bytes) {
        addresses_.resize(std::max(addresses_.size(), unit + 1));
        addresses_[unit] = store_.add(open_, bytes);
    }
    // For a process at rest, whose record is not read until the unit is. The unit's own bytes are only its name.
    void add_pinned(std::uint64_t unit, ByteView name, RestingRecords::Packed record) {
        add(unit, name);
        pinned_.resize(addresses_.size());
        pinned_[unit] = record;
        store_.pin(record.address);
    }
    [[nodiscard]] const RestingRecords::Packed* pinned(std::uint64_t unit) const {
        return unit < pinned_.size() && pinned_[unit].address.is_set != 0 ? &pinned_[unit] : nullptr;
    }
    void read(std::uint64_t unit, Buffer& out) const { store_.read(addresses_[unit], out); }
    void prefetch(std::uint64_t unit) const {
        store_.prefetch(addresses_[unit]);
        if (pinned(unit) != nullptr) store_.prefetch(pinned_[unit].address);
    }
    void drop_below(std::uint64_t unit) {
        for (; dropped_ < std::min(unit, addresses_.size()); ++dropped_) {
            if (contains(dropped_)) store_.release(std::exchange(addresses_[dropped_], {}));
            if (pinned(dropped_) != nullptr) store_.release(std::exchange(pinned_[dropped_], {}).address);
        }
    }

private:
    RecordStore& store_;
    RecordStore::RunNumber open_ = 0;
    std::vector<RecordStore::Address> addresses_;  // By unit.
    std::vector<RestingRecords::Packed> pinned_;   // The same.
    std::uint64_t dropped_ = 0;
};

}  // namespace tandem::runtime
