#include "replication/election/capacity.hpp"

#include <cmath>

namespace tandem {
namespace {

using namespace std::chrono_literals;

// On real machines, a box that lost 38% of the time that it asked for could lead half as much in a storm.
constexpr double harmless_theft = 12;
constexpr double cost_of_theft = 2;
constexpr double least_percent = 10;
constexpr double step = 12;
constexpr double sudden_theft = 15;
constexpr Duration follows_sudden_theft_in = 400ms;
constexpr Duration follows_theft_in = 5s;
constexpr Duration rest_after_shedding = 2s;
constexpr Duration recovers_in = 8s;
constexpr Duration recovers_if_robbed_in = 30s;

double share_of(Duration part, Duration whole) {
    return std::min(std::chrono::duration<double>(part) / whole, 1.0);
}

}  // namespace

double Capacity::exact_percent() const {
    const double left = 100 - cost_of_theft * std::max(theft_percent_ - harmless_theft, 0.0);
    return std::max(left * proven_, least_percent);
}

void Capacity::look(const Room& room, Duration passed) {
    const double more_theft = room.cores.theft_percent() - theft_percent_;
    theft_percent_ +=
        more_theft * share_of(passed, more_theft > sudden_theft ? follows_sudden_theft_in : follows_theft_in);
    // A lane that only follows is likely to keep up, which does not show that it could lead again.
    if (!room.is_late() && room.spare_percent() >= Room::ample / 2) {
        rest_ -= std::min(rest_, passed);
        const bool is_robbed = room.cores.theft_percent() > 2 * harmless_theft;
        if (rest_ == Duration{})
            proven_ = std::min(proven_ + share_of(passed, is_robbed ? recovers_if_robbed_in : recovers_in), 1.0);
    }
    const double exact = exact_percent();
    if (std::abs(exact - percent_) >= step || exact >= 100) percent_ = static_cast<std::uint32_t>(exact);
}

void Capacity::on_shed(double kept) {
    proven_ *= kept;
    rest_ = rest_after_shedding;
    percent_ = std::min(percent_, static_cast<std::uint32_t>(exact_percent()));
}

}  // namespace tandem
