#include "replication/repair/leeway.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr double least_ease = 1.0 / 16;
constexpr double most_surplus = 16;
// A storm is over in seconds. Pressure that lasts must not leave a shard short of a member for minutes.
constexpr double most_urgency = 8;
constexpr Milliseconds urging_time = 5s;  // To double.
constexpr Milliseconds halving_time = 50ms;
constexpr Milliseconds regaining_time = 250ms;  // To double, as is the next.
constexpr Milliseconds probing_time = 2s;
// Snapshots trim the journal. With this share it stays within about twice its size, however long the pressure lasts.
constexpr double least_for_each_logged_byte = 1.0 / 8;
constexpr Milliseconds longest_debt = 250ms;
constexpr Duration idle_after = 1s;

}  // namespace

Leeway::Leeway(const Tuning& tuning) : tuning_(tuning) {}

void Leeway::judge(bool is_pressed, std::uint64_t logged_bytes, Instant now) {
    // A lane that has stalled must not go on with a burst.
    const Milliseconds passed = std::min(now - std::exchange(now_, now), 2 * tuning_.sweep_interval);
    const auto logged = static_cast<double>(logged_bytes - std::exchange(logged_bytes_, logged_bytes));
    if (logged > 0) logged_at_ = now;
    is_idle_ = !is_pressed && now - logged_at_ >= idle_after;

    const double fall = std::exp2(-passed / halving_time);
    ease_ = std::clamp(ease_ * (is_pressed ? fall : std::exp2(passed / regaining_time)), least_ease, 1.0);
    if (is_ample()) ample_at_ = now;
    for (auto& [surplus, credit, urgency] : budgets_) {
        const bool may_rise = credit <= 0 && ease_ == 1;
        surplus *= is_pressed ? fall : std::exp2((may_rise ? passed : -passed) / probing_time);
        surplus = std::clamp(surplus, 1.0, most_surplus);
        const bool is_held_back = credit <= 0 && !is_ample();  // Pressure that comes and goes does that too.
        urgency = std::clamp(urgency * std::exp2((is_held_back ? passed : -passed) / urging_time), 1.0, most_urgency);
        const double ease = std::max(ease_, least_ease * urgency);
        const double rate = ease * surplus * static_cast<double>(tuning_.repair_bytes_per_ms);
        const double earned = std::max(rate * passed.count(), least_for_each_logged_byte * logged);
        const double most_debt = std::max(rate * longest_debt.count(), static_cast<double>(tuning_.chunk_bytes));
        credit = std::clamp(credit, -most_debt, 0.0) + earned;
    }
}

}  // namespace tandem
