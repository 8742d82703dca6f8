// The units of a cut that were saved because they were about to change. They can come to the whole shard, so they lie
// beside the processes at rest, and count towards the same budget.
#pragma once

#include <vector>

#include "runtime/state/record_store.hpp"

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
    void read(std::uint64_t unit, Buffer& out) const { store_.read(addresses_[unit], out); }
    void prefetch(std::uint64_t unit) const { store_.prefetch(addresses_[unit]); }
    void drop_below(std::uint64_t unit) {
        for (; dropped_ < std::min(unit, addresses_.size()); ++dropped_) {
            if (contains(dropped_)) store_.release(std::exchange(addresses_[dropped_], {}));
        }
    }

private:
    RecordStore& store_;
    RecordStore::RunNumber open_ = 0;
    std::vector<RecordStore::Address> addresses_;  // By unit.
    std::uint64_t dropped_ = 0;
};

}  // namespace tandem::runtime
