#include "runtime/protocol_10/overruns.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace tandem::runtime::protocol_10 {

WallTime& Overruns::paid_off_at(std::uint64_t debtor) {
    constexpr std::size_t most_debtors = 1024;
    if (paid_off_at_.size() >= most_debtors) paid_off_at_.clear();
    return paid_off_at_[debtor];
}

bool Overruns::charge(std::string_view process, WallTime now, Duration sample) {
    constexpr Duration most_debt = std::chrono::milliseconds(400);
    WallTime& end = paid_off_at(hash64(process));
    // Without the latest event, since one long event is no burst, and to hold its process back would gain nothing.
    const bool has_overrun = end - now >= most_debt;
    end = has_overrun ? now : std::max(end, now) + sample;
    return has_overrun;
}

std::optional<std::uint32_t> Overruns::charge_inputs(ShardId shard, WallTime now, Duration sample,
                                                     bool is_limited_already) {
    using namespace std::chrono_literals;
    constexpr Duration most_debt = 1s;
    constexpr Duration between_ticks = 1250ms;
    constexpr Duration most_debt_when_limited = 1500ms;
    constexpr std::int64_t least_inputs = 4;
    constexpr std::int64_t most_inputs = 32;
    WallTime& end = paid_off_at(shard);
    const bool has_overrun = end - now >= (is_limited_already ? most_debt_when_limited : most_debt);
    end = (has_overrun ? now + most_debt : std::max(end, now)) + sample;
    if (!has_overrun) return std::nullopt;
    return std::clamp<std::int64_t>(between_ticks / std::max(sample, Duration{1}), least_inputs, most_inputs);
}

}  // namespace tandem::runtime::protocol_10
