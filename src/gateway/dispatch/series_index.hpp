// The newest call of each series. In a storm every look-up here misses the cache, and the library's tables cannot be
// asked to fetch a place ahead of time, so this is a plain table with linear probing that can.
#pragma once

#include "base/check.hpp"
#include "gateway/dispatch/call_table.hpp"

namespace tandem {

class SeriesIndex {
public:
    void expect(std::uint64_t series) const { prefetch_lines<1>(&places_[hash_of(series) & mask()]); }

    // Makes that call the newest, and returns the one before it or `no_slot`. `series_of` tells a call's series.
    CallSlot add(std::uint64_t series, CallSlot newest, const auto& series_of) {
        if (2 * size_ >= places_.size()) resize(2 * places_.size());
        const std::uint32_t hash = hash_of(series);
        Place& place =
            first_from(hash, [&](Place each) { return each.hash == hash && series_of(each.slot) == series; });
        size_ += place.slot == no_slot ? 1 : 0;
        return std::exchange(place, {hash, newest}).slot;
    }

    // The newest call has ended. `earlier` is the one before it or `no_slot`.
    void remove(std::uint64_t series, CallSlot newest, CallSlot earlier) {
        Place& place = first_from(hash_of(series), [&](Place each) { return each.slot == newest; });
        TANDEM_CHECK(place.slot == newest);
        place.slot = earlier;
        if (earlier != no_slot) return;
        --size_;
        close_hole(static_cast<std::size_t>(&place - places_.data()));
    }

    // Now and then. It gives back the memory of a burst.
    void trim() {
        if (places_.size() > least_places && 16 * size_ < places_.size()) resize(places_.size() / 2);
    }

private:
    static constexpr std::size_t least_places = 256;

    struct Place {
        std::uint32_t hash = 0;
        CallSlot slot = no_slot;
    };

    static std::uint32_t hash_of(std::uint64_t series) { return static_cast<std::uint32_t>(series >> 32U); }
    [[nodiscard]] std::size_t mask() const { return places_.size() - 1; }

    // Or the first that is empty.
    Place& first_from(std::uint32_t hash, const auto& is_wanted) {
        std::size_t at = hash & mask();
        while (places_[at].slot != no_slot && !is_wanted(places_[at])) at = (at + 1) & mask();
        return places_[at];
    }

    // Moves up those that a search would no longer reach.
    void close_hole(std::size_t hole) {
        for (std::size_t at = (hole + 1) & mask(); places_[at].slot != no_slot; at = (at + 1) & mask()) {
            if (((at - places_[at].hash) & mask()) < ((at - hole) & mask())) continue;
            places_[hole] = std::exchange(places_[at], {});
            hole = at;
        }
    }

    void resize(std::size_t places) {
        for (const Place place : std::exchange(places_, std::vector<Place>(places))) {
            if (place.slot != no_slot) first_from(place.hash, [](Place /*taken*/) { return false; }) = place;
        }
    }

    std::vector<Place> places_ = std::vector<Place>(least_places);  // Its size is a power of two.
    std::size_t size_ = 0;
};

}  // namespace tandem
