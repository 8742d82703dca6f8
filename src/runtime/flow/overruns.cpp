#include "runtime/flow/overruns.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace tandem::runtime {

bool Overruns::charge(std::string_view process, WallTime now) {
    constexpr Duration most_debt = std::chrono::milliseconds(400);
    constexpr std::size_t most_debtors = 1024;
    const Duration before = counted_;
    drop_sample();
    if (paid_off_at_.size() >= most_debtors) paid_off_at_.clear();
    WallTime& paid_off_at = paid_off_at_[hash64(process)];
    // Without the latest event, since one long event is no burst, and to hold its process back would gain nothing.
    const bool has_overrun = paid_off_at - now >= most_debt;
    paid_off_at = has_overrun ? now : std::max(paid_off_at, now) + (counted_ - before);
    return has_overrun;
}

void Overruns::charge_input(std::string_view process, WallTime now) {
    constexpr Duration length_of_burst = std::chrono::milliseconds(100);
    // A node's shards need not agree on the time.
    if (now >= burst_ends_ || now < burst_ends_ - 2 * length_of_burst) {
        spent_on_burst_.clear();
        burst_ends_ = now + length_of_burst;
    }
    const Duration before = counted_;
    drop_sample();
    spent_on_burst_[hash64(process)] += counted_ - before;
}

bool Overruns::is_burst_used_up_by(std::string_view process) const {
    constexpr Duration most = std::chrono::milliseconds(1500);  // Above what one event may take.
    const auto spent = spent_on_burst_.find(hash64(process));
    return spent != spent_on_burst_.end() && spent->second >= most;
}

}  // namespace tandem::runtime
