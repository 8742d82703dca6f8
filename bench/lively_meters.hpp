// The meters of the national load that report every second. They crowd on the popular feeders, and each gives its place
// to another after a minute, on average.
#pragma once

#include "bench/popularity.hpp"

namespace tandem::bench {

class LivelyMeters {
public:
    // Chooses `count` different ones, which must be at most half of the `meters` that the feeders have.
    LivelyMeters(const Popularity& feeders, std::uint32_t meters, std::uint32_t count, std::mt19937_64& random);

    [[nodiscard]] std::size_t size() const { return places_.size(); }
    // Goes round the places. Meters count from the first of these feeders.
    std::uint32_t next();

private:
    std::uint32_t choose();

    const Popularity& feeders_;
    std::mt19937_64& random_;
    std::vector<bool> is_lively_;
    std::vector<std::uint32_t> places_;
    std::size_t turn_ = 0;
};

}  // namespace tandem::bench
