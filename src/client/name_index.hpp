// Finds the processes that a client has sent to by their names. Among a million, each look-up misses the cache twice.
// The library's tables cannot be asked to fetch a place ahead of time, so this is a plain one that can. It only grows.
#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "base/prefetch.hpp"
#include "base/short_bytes.hpp"

namespace tandem::client {

// A Named has a member `name`, and never moves.
template <class Named>
class NameIndex {
public:
    // Each name has one.
    using Hash = std::uint64_t;
    static Hash hash_of(std::string_view name) { return hash64(name); }

    // Hints that a look-up is coming. The second should follow once the first has had time.
    void expect(Hash hash) const { prefetch_lines<1>(&places_[hash & mask()]); }
    void expect_next(Hash hash) {
        prefetch_bytes(first_from(hash, [&](const Place& each) { return each.hash == hash; }).named, sizeof(Named));
    }

    // `make` is called for a new name.
    Named& find(std::string_view name, Hash hash, const auto& make) {
        if (4 * size_ >= 3 * places_.size()) grow();
        Place& place = first_from(
            hash, [&](const Place& each) { return each.hash == hash && same_bytes(each.named->name, name); });
        if (place.named == nullptr) {
            place = {hash, &make()};
            ++size_;
        }
        return *place.named;
    }

private:
    struct Place {
        Hash hash = 0;
        Named* named = nullptr;
    };

    [[nodiscard]] std::size_t mask() const { return places_.size() - 1; }

    // Or the first that is empty.
    Place& first_from(Hash hash, const auto& is_wanted) {
        std::size_t at = hash & mask();
        while (places_[at].named != nullptr && !is_wanted(places_[at])) at = (at + 1) & mask();
        return places_[at];
    }

    void grow() {
        for (const Place place : std::exchange(places_, std::vector<Place>(2 * places_.size()))) {
            if (place.named != nullptr) first_from(place.hash, [](const Place& /*taken*/) { return false; }) = place;
        }
    }

    std::vector<Place> places_ = std::vector<Place>(16);  // Its size is a power of two.
    std::size_t size_ = 0;
};

}  // namespace tandem::client
