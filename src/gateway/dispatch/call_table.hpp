// The calls that are pending, found by number with no search. Numbers rise and are never used twice, so they index a
// ring, which a steady stream of calls walks in order; one whose place is still held by an old call is passed over.
// The calls themselves never move, so a backlog takes its memory a little at a time and stalls nobody. It is given
// back likewise, half at a time.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"

namespace tandem {

using CallSlot = std::uint32_t;
inline constexpr CallSlot no_slot = std::numeric_limits<CallSlot>::max();

// A Call has a member `number`, which the table sets.
template <class Call>
class CallTable {
public:
    explicit CallTable(std::uint64_t first_number) : next_(first_number), ring_(page_size, no_slot) {}

    [[nodiscard]] std::size_t size() const { return capacity() - free_.size() - retired_.size(); }
    [[nodiscard]] std::size_t capacity() const { return pages_.size() * page_size; }
    [[nodiscard]] bool is_large() const { return pages_.size() > pages_always_kept; }
    Call& operator[](CallSlot slot) { return (*pages_[slot / page_size])[slot % page_size]; }

    // The slot of the pending call with that number, or `no_slot`.
    CallSlot find(std::uint64_t number) {
        const CallSlot slot = place_of(number);
        return slot != no_slot && (*this)[slot].number == number ? slot : no_slot;
    }

    // A number that no call will have.
    std::uint64_t spare_number() { return next_++; }

    // All but the number is as the slot's last call left it.
    CallSlot add() {
        if (free_.size() <= fetched_ahead) make_room();
        most_used_ = std::max(most_used_, size());
        if (2 * size() >= ring_.size()) double_the_ring();
        while (place_of(next_) != no_slot) ++next_;
        const CallSlot slot = place_of(next_) = free_.back();
        free_.pop_back();
        fetch(free_[free_.size() - fetched_ahead]);
        (*this)[slot].number = next_++;
        return slot;
    }

    void remove(CallSlot slot) {
        place_of((*this)[slot].number) = no_slot;
        (slot < first_retired_ ? free_ : retired_).push_back(slot);
    }

    // If little of the table was used since the last time, its upper half takes no new calls, and goes once it is
    // empty.
    void trim() {
        const bool was_roomy = 8 * std::exchange(most_used_, size()) < capacity();
        if (first_retired_ == no_slot && is_large() && was_roomy) {
            first_retired_ = static_cast<CallSlot>(pages_.size() / 2 * page_size);
            const auto is_retired = [this](CallSlot slot) { return slot >= first_retired_; };
            std::ranges::copy_if(free_, std::back_inserter(retired_), is_retired);
            std::erase_if(free_, is_retired);
        }
        if (first_retired_ + retired_.size() != capacity()) return;
        pages_.resize(first_retired_ / page_size);
        end_retirement();
    }

    // Start to fetch from memory where a call is, and a little later the call, if there is one.
    void expect_number(std::uint64_t number) { prefetch_lines<1>(&place_of(number)); }
    void expect(std::uint64_t number) {
        if (const CallSlot slot = place_of(number); slot != no_slot) fetch(slot);
    }

private:
    static constexpr CallSlot page_size = 256;
    static constexpr std::size_t pages_always_kept = 64;
    static constexpr std::size_t fetched_ahead = 6;

    CallSlot& place_of(std::uint64_t number) { return ring_[number & (ring_.size() - 1)]; }

    void fetch(CallSlot slot) { prefetch_bytes(&(*this)[slot], sizeof(Call)); }

    void make_room() {
        free_.insert(free_.end(), retired_.begin(), retired_.end());
        end_retirement();
        if (free_.size() <= fetched_ahead) add_page();
    }

    void end_retirement() {
        retired_ = std::vector<CallSlot>();
        first_retired_ = no_slot;
    }

    void add_page() {
        pages_.push_back(std::make_unique<std::array<Call, page_size>>());
        const auto end = static_cast<CallSlot>(capacity());
        for (CallSlot count = 1; count <= page_size; ++count) free_.push_back(end - count);
    }

    // Numbers that had different places in the old ring have different ones in the new.
    void double_the_ring() {
        std::vector<CallSlot> old(2 * ring_.size(), no_slot);
        ring_.swap(old);
        for (const CallSlot slot : old) {
            if (slot != no_slot) place_of((*this)[slot].number) = slot;
        }
    }

    std::uint64_t next_;
    std::vector<CallSlot> ring_;  // Its size is a power of two.
    std::vector<std::unique_ptr<std::array<Call, page_size>>> pages_;
    std::vector<CallSlot> free_;
    std::vector<CallSlot> retired_;  // The free slots from `first_retired_` up.
    CallSlot first_retired_ = no_slot;
    std::size_t most_used_ = 0;
};

}  // namespace tandem
