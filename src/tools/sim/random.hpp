// The simulator's only source of chance. Unlike the standard distributions, it draws alike with every library.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "cluster/liveness/ring.hpp"

namespace tandem::sim {

class Random {
public:
    explicit Random(std::uint64_t seed) : seed_(seed) {}

    std::uint64_t bits() { return mix(mix(seed_, 0), ++draws_); }
    std::size_t below(std::size_t count) { return bits() % count; }
    bool chance(double share) { return share > 0 && static_cast<double>(bits() >> 11U) < share * 0x1p53; }
    Duration between(Duration least, Duration most) {
        return least + Duration(below(static_cast<std::size_t>((most - least).count()) + 1));
    }
    template <class T>
    T one_of(std::initializer_list<T> choices) {
        return choices.begin()[below(choices.size())];
    }
    template <class List>
    auto& among(List& choices) {
        return choices[below(choices.size())];
    }

private:
    std::uint64_t seed_;
    std::uint64_t draws_ = 0;
};

}  // namespace tandem::sim
