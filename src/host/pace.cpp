#include "host/pace.hpp"

#include <algorithm>
#include <cmath>

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration rest_per_wakeup = 80us;
// Further ones count three times. A lane with many peers would otherwise settle at a packet for each message.
constexpr std::uint64_t few_wakeups = 8;
constexpr Duration shortest_rest = 250us;
constexpr Duration longest_rest = 2ms;

constexpr Duration beat_per_lane = 375us;  // Packets then take about a tenth of a lane's time.
constexpr Duration longest_cycle = 18ms;

// Off the beat, each hop of a message waits for three lanes' turns. From this rate on, the beat is no slower than that.
constexpr double many_letters_per_second = 20'000;
constexpr Duration memory_of_letters = 50ms;

// The shares of its time that a lane may wait for a core. Lanes on the beat all wake at once, so each waits for about
// half of the share of the cores that they take together. Twice the beat takes about 0.6 of the time, so the two bounds
// leave a margin between them.
struct Starvation {
    double to_reach = 0;  // A level of stretch.
    double to_leave = 0;
};
constexpr Starvation usual_starvation{0.3, 0.1};
constexpr Starvation starvation_for_last_level{0.6, 0.25};  // At that level a message waits most of a second.
constexpr int calm_looks_before_shrinking = 8;
constexpr int most_doublings = 3;

Starvation starvation_for(int level) {
    return level > most_doublings ? starvation_for_last_level : usual_starvation;
}

}  // namespace

void Pace::set_cluster_size(std::size_t lanes) {
    const Duration affordable = beat_per_lane * static_cast<std::int64_t>(lanes);
    usual_beat_ = affordable_beat_ = std::clamp(affordable, shortest_beat, longest_beat);
    int doublings = 0;
    while (doublings < most_doublings && usual_beat_ * (2 << doublings) <= affordable) ++doublings;
    most_stretch_ = doublings == 0 ? 0 : 1 + doublings;
    stretch(stretch_);
}

void Pace::set_agreed_beat(Duration beat) {
    usual_beat_ = beat;
    stretch(stretch_);
}

void Pace::note_starvation(double share) {
    calm_looks_ = share < starvation_for(stretch_).to_leave ? calm_looks_ + 1 : 0;
    const int next = std::max(stretch_, keeps_the_beat() ? 1 : 0) + 1;
    if (share > starvation_for(next).to_reach) stretch(next);
    if (calm_looks_ < calm_looks_before_shrinking) return;
    calm_looks_ = 0;
    stretch(stretch_ - 1);
}

void Pace::stretch(int level) {
    stretch_ = std::clamp(level, 0, most_stretch_);
    beat_ = usual_beat_ * (1 << std::max(0, stretch_ - 1));
    if (stretch_ > 1) beats_in_cycle_ = 1;
}

void Pace::note(const Cycle& cycle) {
    const std::uint64_t beyond_few = cycle.wakeups - std::min(cycle.wakeups, few_wakeups);
    const Duration earned = rest_per_wakeup * (cycle.wakeups + 2 * beyond_few);
    // All are bounded, so that one burst, such as a new map, does not slow the cycles after it.
    rest_ += (std::min(earned, 2 * longest_rest) - rest_) / 8;
    fit_cycle_to_work(std::min(cycle.cpu_time, cycle_length()));

    using Seconds = std::chrono::duration<double>;
    const Seconds length = std::max<Duration>(cycle.length, 1us);
    const double rate = std::min(static_cast<double>(cycle.letters) / length.count(), 4 * many_letters_per_second);
    letters_per_second_ += (rate - letters_per_second_) * std::min(1.0, length / memory_of_letters);
    passes_on_many_letters_ = letters_per_second_ > many_letters_per_second / (passes_on_many_letters_ ? 2 : 1);
}

// A cycle of twice the length takes about 1.6 times the work, so the two bounds leave a margin between them.
void Pace::fit_cycle_to_work(Duration cpu_time) {
    work_ += (cpu_time - work_) / 16;
    if (work_ > cycle_length() * 6 / 10 && 2 * cycle_length() <= longest_cycle) {
        beats_in_cycle_ *= 2;
        work_ = cycle_length() / 2;
    } else if (beats_in_cycle_ > 1 && work_ < cycle_length() * 4 / 10) {
        beats_in_cycle_ /= 2;
        work_ = cycle_length() / 2;
    }
}

Duration Pace::rest() const {
    return rest_ < shortest_rest ? Duration{} : rest_;
}

bool Pace::keeps_the_beat() const {
    return rest_ > longest_rest || passes_on_many_letters_ || stretch_ > 0;
}

Pace::Beat Pace::next_beat(Instant now, WallTime wall) {
    const Duration into = wall.time_since_epoch() % beat_;
    const bool is_stretched = stretch_ > 1;
    const Duration release = is_stretched ? beat_ * 9 / 16 : beat_ * 5 / 6;
    // The cluster's clock wobbles, which must not bring the same beat twice.
    const bool is_over = into >= release || now - into < last_start_ + beat_ / 2;
    const Instant start = last_start_ = now - into + (is_over ? beat_ : Duration{});
    const std::int64_t number = wall.time_since_epoch() / beat_ + (is_over ? 1 : 0);
    const bool ends_cycle = number % beats_in_cycle_ == 0 || start > cycle_ended_ + cycle_length();
    if (ends_cycle) cycle_ended_ = start;
    const Instant released = start + release;
    if (is_stretched)
        return {start, start + beat_ / 4, released, released, released, ends_cycle, start + beat_ * 13 / 16};
    return {start, start + beat_ * 5 / 12, start + beat_ * 2 / 3, released, released + beat_ / 16, ends_cycle};
}

}  // namespace tandem
