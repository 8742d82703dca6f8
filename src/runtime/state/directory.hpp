// The names of a shard's processes, each at a *place*. Places follow from the log alone, so snapshots and walks may go
// by them. Names stay in memory, so that broadcasts and listings read nothing from disk, and neither does the search
// for a name that is not there. Only that of a process which has ended may be *away*, and then leaves just its hash.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/prefetch.hpp"
#include "runtime/state/place_set.hpp"

namespace tandem::runtime {

// Grows a list of millions by an eighth, since doubling wastes more.
template <class Item>
void make_room_in(std::vector<Item>& list, std::size_t more = 1) {
    if (list.size() + more > list.capacity()) list.reserve(list.size() + list.size() / 8 + more + 16);
}

class Directory {
public:
    [[nodiscard]] std::size_t size() const { return starts_.size(); }
    static constexpr std::size_t nowhere = std::numeric_limits<std::uint32_t>::max();

    [[nodiscard]] bool is_away(std::size_t place) const { return away_count_ != 0 && away_.contains(place); }
    [[nodiscard]] bool has_any_away() const { return away_count_ != 0; }
    // For a name that is not away. Valid until the directory changes.
    [[nodiscard]] std::string_view name_at(std::size_t place) const {
        const char* at = &text_[starts_[place]];
        std::size_t length = 0;
        for (std::uint8_t part = length_goes_on; part == length_goes_on; length += part)
            part = static_cast<std::uint8_t>(*at++);
        return {at, length};
    }
    // Of which name is at which place.
    [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
    [[nodiscard]] std::size_t bytes() const {
        return text_.capacity() + sizeof(std::uint32_t) * (starts_.capacity() + slots_.capacity());
    }

    // `hash` is the name's hash64. The first is for a caller that has a nearer copy of the name at a place.
    [[nodiscard, gnu::always_inline]] std::size_t probe(std::uint64_t hash, const auto& is_at) const {
        const std::uint32_t mask = this->mask();
        for (std::size_t at = hash & mask; slots_[at] != 0; at = (at + 1) & mask) {
            const std::size_t place = (slots_[at] & mask) - 1;
            if ((slots_[at] ^ static_cast<std::uint32_t>(hash)) <= mask && is_at(place)) return place;
        }
        return nowhere;
    }
    // Only among those that are not away.
    [[nodiscard]] std::optional<std::size_t> find(std::string_view name, std::uint64_t hash) const;
    // The steps of a search, for prefetching. The second may be wrong, or `nowhere`.
    void prefetch_slot(std::uint64_t hash) const {
        const auto first = reinterpret_cast<std::uintptr_t>(&slots_[hash & mask()]);
        prefetch_line(first);
        prefetch_line(first + 7 * sizeof(std::uint32_t));
    }
    [[nodiscard, gnu::always_inline]] std::size_t guess(std::uint64_t hash) const {
        // Eight slots at once, since a loop over them would be mispredicted for every other name.
        const std::uint32_t mask = this->mask();
        const std::uint32_t* const first = &slots_[std::min<std::uint32_t>(hash & mask, mask - 7)];
        const auto matches = [&](const std::uint32_t* four) {
            const __m128i tags = _mm_andnot_si128(_mm_set1_epi32(static_cast<int>(mask)),
                                                  _mm_loadu_si128(reinterpret_cast<const __m128i*>(four)));
            return _mm_movemask_ps(
                _mm_castsi128_ps(_mm_cmpeq_epi32(tags, _mm_set1_epi32(static_cast<int>(hash & ~mask)))));
        };
        const auto found = static_cast<unsigned>(matches(first) | matches(first + 4) << 4);
        if (found != 0) [[likely]]
            return (first[std::countr_zero(found)] & mask) - 1;
        return probe(hash, [](std::size_t /*place*/) { return true; });
    }
    void prefetch_start(std::size_t place) const { prefetch_lines<1>(&starts_[place]); }
    void prefetch_name(std::size_t place) const { prefetch_bytes(&text_[starts_[place]], 16); }

    // It must be new, and gets the next place.
    void add(std::string_view name);
    // It must not be away. The last name, which may be, moves to that place.
    void remove(std::size_t place, std::string_view last_name);
    void send_away(std::size_t place);
    void bring_back(std::size_t place, std::string_view name);
    // For many names at once. None can be found until `index_all` has been called.
    void add_unindexed(std::string_view name);
    void index_all() { index_all(size()); }
    // For so many names in all.
    void reserve(std::size_t count);

private:
    static constexpr std::size_t fewest_slots = 16;
    // A length is the sum of its bytes, of which all but the last have this value.
    static constexpr std::uint8_t length_goes_on = 255;

    [[nodiscard]] std::uint32_t mask() const { return static_cast<std::uint32_t>(slots_.size() - 1); }
    void index(std::size_t place, std::uint64_t hash);
    void index_all(std::size_t expected);
    void unindex(std::size_t place);
    [[nodiscard]] std::uint32_t hash_at(std::size_t place) const;
    // Returns where it starts.
    std::uint32_t append_text(std::string_view name);
    void discard_text_at(std::size_t place);
    void compact_text_if_sparse();

    std::vector<char> text_;             // Each name behind its length, and names that have gone.
    std::vector<std::uint32_t> starts_;  // In `text_`, by place. For a name that is away, the low half of its hash.
    // Linear probing, at most three quarters full. A slot has one more than a place in the bits of `mask`, and the
    // name's hash in the others.
    std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(fewest_slots);
    std::uint64_t checksum_ = 0;
    std::size_t away_count_ = 0;
    std::size_t gone_bytes_ = 0;  // Of `text_`.
    PlaceSet away_;
};

}  // namespace tandem::runtime
