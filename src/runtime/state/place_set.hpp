// A set of places in a ProcessTable, at one bit each. That of a usual shard lies within the object.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/prefetch.hpp"

namespace tandem::runtime {

class PlaceSet {
public:
    static PlaceSet all_below(std::size_t count) {
        PlaceSet all;
        all.words_.assign(count / word_bits, ~Word{0});
        all.words_.push_back(bit_of(count) - 1);
        return all;
    }

    [[nodiscard]] bool contains(std::size_t place) const {
        return place / word_bits < words_.size() && (words_[place / word_bits] & bit_of(place)) != 0;
    }
    // The lowest that is not below `place`.
    [[nodiscard]] std::optional<std::size_t> first_from(std::size_t place) const {
        Word wanted = ~(bit_of(place) - 1);
        for (std::size_t word = place / word_bits; word < words_.size(); ++word, wanted = ~Word{0}) {
            const Word found = words_[word] & wanted;
            if (found != 0) return word * word_bits + static_cast<std::size_t>(std::countr_zero(found));
        }
        return std::nullopt;
    }

    // The place may be beyond the last.
    void prefetch(std::size_t place) const {
        prefetch_line(reinterpret_cast<std::uintptr_t>(words_.data()) + place / word_bits * sizeof(Word));
    }

    // This and `erase` return whether they changed anything.
    bool insert(std::size_t place) {
        if (place / word_bits >= words_.size()) words_.resize(place / word_bits + 1);
        Word& word = words_[place / word_bits];
        return (std::exchange(word, word | bit_of(place)) & bit_of(place)) == 0;
    }
    bool erase(std::size_t place) {
        if (!contains(place)) return false;
        words_[place / word_bits] &= ~bit_of(place);
        return true;
    }
    void insert_all(const PlaceSet& other) {
        if (other.words_.size() > words_.size()) words_.resize(other.words_.size());
        for (std::size_t word = 0; word < other.words_.size(); ++word) words_[word] |= other.words_[word];
    }

private:
    using Word = std::uint64_t;
    static constexpr std::size_t word_bits = 64;
    static constexpr std::size_t inline_words = 24;

    static Word bit_of(std::size_t place) { return Word{1} << (place % word_bits); }

    boost::container::small_vector<Word, inline_words> words_;
};

}  // namespace tandem::runtime
