#include "replication/election/capacity.hpp"

#include <cmath>

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr double harmless_theft = 10;  // Waking an idle core counts as theft, and a busy box does less of that.
constexpr double heavy_theft = 45;     // Beyond it each point costs two, since the kernel's own work does not shrink.
constexpr double most_flicker = 18;
constexpr double usual_wait_for_a_core = 30;
constexpr Duration latest_span = 200ms;
constexpr Duration recent_span = 4s;
constexpr Duration long_span = 10s;
constexpr Duration follows_a_rise_in = 1s;
constexpr double least_left_by_overwork = 0.65;
constexpr Duration harmless_delay = 30ms;
constexpr Duration recovers_from_lateness_in = 8s;
constexpr double awake_percent_that_shows_cost = 15;  // Below it, most of the time goes to heartbeats.
constexpr double least_percent_for_cost = 50;
constexpr double least_percent = 10;
constexpr double slowed_below = 0.8;
constexpr double sound_from = 0.9;

double share_of(Duration part, Duration whole) {
    return std::min(Seconds(part) / whole, 1.0);
}

}  // namespace

// It keeps to the long mean, unless the theft has clearly changed. The greater that is, the more it flickers.
void Capacity::follow_theft(double percent, Duration passed) {
    latest_theft_percent_ += (percent - latest_theft_percent_) * share_of(passed, latest_span);
    recent_theft_percent_ += (percent - recent_theft_percent_) * share_of(passed, recent_span);
    const double flicker = std::min(3 + recent_theft_percent_ / 3, most_flicker);
    const bool has_risen = recent_theft_percent_ + most_flicker < latest_theft_percent_;
    theft_percent_ += (percent - theft_percent_) * share_of(passed, has_risen ? follows_a_rise_in : long_span);
    theft_percent_ = std::min(theft_percent_, std::max(recent_theft_percent_ + harmless_theft, latest_theft_percent_));
    theft_percent_ = std::max(theft_percent_, latest_theft_percent_ - flicker);
}

void Capacity::look(const Room& room, double work, const Partners& partners, Duration passed) {
    // A neighbour on the same kernel steals nothing, but makes the lane wait.
    follow_theft(room.cores.theft_percent() + std::max(room.lane.waiting_percent - usual_wait_for_a_core, 0.0), passed);
    // Lateness that many share is no reason to move, and each move would add to it.
    const bool is_late = room.delay() >= Room::long_delay;
    double left = is_late ? share_of(harmless_delay + 2 * partners.common_delay, room.delay()) : 1.0;
    // Its own work is the cause then, and a few shards are all that need go.
    if (room.is_full() && !room.loses_cores()) left = std::max(left, least_left_by_overwork);
    promptness_ = std::min(promptness_ + share_of(passed, recovers_from_lateness_in), left);
    is_slowed_ =
        percent_left_by_theft() * promptness_ < (is_slowed_ ? sound_from : slowed_below) * partners.best_capacity;

    const double weight = share_of(passed, Share::follows_traffic_in);
    awake_percent_ += weight * (room.lane.awake_percent() - awake_percent_);
    work_in_a_second_ += work / Seconds(Share::follows_traffic_in).count() - weight * work_in_a_second_;
    good_cost_ = partners.good_cost;
}

double Capacity::percent_left_by_theft() const {
    return 100 - std::max(theft_percent_ - harmless_theft, 0.0) - std::max(theft_percent_ - heavy_theft, 0.0);
}

std::uint64_t Capacity::cost() const {
    constexpr double picoseconds_in_a_percent = 1e10;
    if (awake_percent_ < awake_percent_that_shows_cost) return 0;
    return static_cast<std::uint64_t>(picoseconds_in_a_percent * awake_percent_ / std::max(work_in_a_second_, 1.0));
}

// Stolen time shows in the cost too, though later, so only the worse of the two counts.
std::uint32_t Capacity::percent() const {
    double left = percent_left_by_theft();
    if (const auto own = static_cast<double>(cost()); own != 0 && good_cost_ != 0)
        left = std::min(left, std::max(100 * static_cast<double>(good_cost_) / own, least_percent_for_cost));
    return static_cast<std::uint32_t>(std::lround(std::max(left * promptness_, least_percent)));
}

}  // namespace tandem
