#include "io/storage/disk_slack.hpp"

#include <algorithm>
#include <cmath>

#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

using namespace std::chrono_literals;

// A write is slow if it takes this much more than twice the usual time. It then makes its commits miss a beat.
constexpr Duration harmless_delay = 5ms;
constexpr double kept_after_a_slow_write = 0.7;
constexpr std::chrono::duration<double> doubling_time = 125ms;
constexpr Duration idle_after = 100ms;
constexpr double lowest_routine_rate = 2;
constexpr double lowest_repair_rate = 16;
constexpr Duration between_looks = 20ms;  // The rate or the urgency may rise meanwhile.

}  // namespace

void DiskSlack::begin_write(Instant now) {
    const std::lock_guard lock(mutex_);
    is_writing_ = true;
    write_began_ = now;
}

void DiskSlack::end_write(std::uint64_t bytes, Instant now) {
    const std::lock_guard lock(mutex_);
    is_writing_ = false;
    const Duration took = now - write_began_;
    const Duration since_the_last = std::min(now - std::exchange(write_ended_, now), idle_after);
    const std::chrono::duration<double> limit = 2 * usual_time_ + harmless_delay;
    rate_ *= took > limit ? std::min(kept_after_a_slow_write, limit / took) : std::exp2(since_the_last / doubling_time);
    rate_ = std::clamp(rate_, lowest_routine_rate, highest_rate);
    earn(least_share_ * static_cast<double>(bytes));
    learn_usual_time(took, now);
}

void DiskSlack::learn_usual_time(Duration took, Instant now) {
    run_.at(writes_++ % run_.size()) = took;
    if (writes_ % run_.size() != 0) return;
    std::ranges::sort(run_);
    const Duration of_this_run = run_.at(run_.size() * 9 / 10);
    best_of_this_minute_ = std::min(best_of_this_minute_, of_this_run);
    usual_time_ = std::min(usual_time_, of_this_run);
    if (now < minute_ends_) return;
    minute_ends_ = now + 1min;
    usual_time_ = std::exchange(best_of_this_minute_, Duration::max());
}

void DiskSlack::set_least_share(double share) {
    const std::lock_guard lock(mutex_);
    least_share_ = share;
}

// Little is saved up, or work that comes after a pause would begin with a burst.
void DiskSlack::earn(double bytes) {
    allowance_ = std::min(allowance_, double{transfer_bytes}) + bytes;
}

Duration DiskSlack::rest_before_piece(Urgency urgency, Instant now) {
    const std::lock_guard lock(mutex_);
    const double rate = urgency == Urgency::routine ? rate_ : std::max(rate_, lowest_repair_rate);
    const Duration passed = std::clamp(now - std::exchange(earned_at_, now), Duration{}, idle_after);
    if (allowance_ < 0)
        allowance_ = std::min(allowance_ + rate * static_cast<double>(passed.count()), double{transfer_bytes});
    const bool is_journal_idle = !is_writing_ && now - write_ended_ >= idle_after;
    if (urgency == Urgency::awaited || is_journal_idle) allowance_ = std::max(allowance_, 0.0);
    if (allowance_ >= 0) return {};
    return std::min(Duration(static_cast<Duration::rep>(-allowance_ / rate) + 1), between_looks);
}

void DiskSlack::note_piece(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    allowance_ -= static_cast<double>(bytes);
}

}  // namespace tandem::storage
