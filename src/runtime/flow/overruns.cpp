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

}  // namespace tandem::runtime
