#include "bench/lively_meters.hpp"

#include "bench/national/messages.hpp"

namespace tandem::bench {

LivelyMeters::LivelyMeters(const Popularity& feeders, std::uint32_t meters, std::uint32_t count,
                           std::mt19937_64& random)
    : feeders_(feeders), random_(random), is_lively_(meters), places_(count) {
    for (std::uint32_t& place : places_) place = choose();
}

std::uint32_t LivelyMeters::next() {
    constexpr std::uint32_t usual_readings = 60;
    std::uint32_t& place = places_[turn_];
    if (++turn_ == places_.size()) turn_ = 0;
    if (random_() % usual_readings == 0) is_lively_[std::exchange(place, choose())] = false;
    return place;
}

// The most popular feeders soon have no other meter left. If draws keep meeting those, any meter will do.
std::uint32_t LivelyMeters::choose() {
    constexpr int uneven_draws = 16;
    for (int draws = 0;; ++draws) {
        std::size_t meter = random_() % is_lively_.size();
        if (draws < uneven_draws)
            meter =
                meter % national::meters_per_feeder + std::size_t{feeders_.draw(random_)} * national::meters_per_feeder;
        if (is_lively_[meter]) continue;
        is_lively_[meter] = true;
        return static_cast<std::uint32_t>(meter);
    }
}

}  // namespace tandem::bench
