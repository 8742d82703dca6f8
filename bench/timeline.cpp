#include "bench/timeline.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace tandem::bench {
namespace {

// A bin is a value's exponent and its leading bits, as in a floating-point number.
constexpr unsigned precise_bits = 5;
constexpr std::uint64_t bins_per_doubling = 1U << precise_bits;
constexpr Duration resolution{16};

std::size_t bin_of(Duration value) {
    const auto units = static_cast<std::uint64_t>(value / resolution);
    const std::uint64_t shift = std::bit_width(units >> (precise_bits + 1));
    return shift * bins_per_doubling + (units >> shift);
}

Duration top_of(std::size_t bin) {
    const std::uint64_t shift = std::max<std::uint64_t>(bin / bins_per_doubling, 1) - 1;
    return resolution * static_cast<std::int64_t>((bin - shift * bins_per_doubling + 1) << shift);
}

}  // namespace

void Histogram::cover(std::size_t bin) {
    if (bins_.empty()) first_bin_ = bin;
    if (bin < first_bin_) bins_.insert(bins_.begin(), std::exchange(first_bin_, bin) - bin, 0);
    if (bin - first_bin_ >= bins_.size()) bins_.resize(bin - first_bin_ + 1);
}

void Histogram::add(Duration value) {
    const std::size_t bin = bin_of(std::max(value, Duration{}));
    cover(bin);
    ++bins_[bin - first_bin_];
    ++count_;
    longest_ = std::max(longest_, value);
}

void Histogram::merge(const Histogram& other) {
    if (other.bins_.empty()) return;
    cover(other.first_bin_);
    cover(other.first_bin_ + other.bins_.size() - 1);
    const std::size_t offset = other.first_bin_ - first_bin_;
    for (std::size_t bin = 0; bin < other.bins_.size(); ++bin) bins_[offset + bin] += other.bins_[bin];
    count_ += other.count_;
    longest_ = std::max(longest_, other.longest_);
}

Duration Histogram::quantile(double fraction) const {
    const auto wanted = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
    std::uint64_t passed = 0;
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
        passed += bins_[bin];
        if (passed >= wanted) return std::min(top_of(first_bin_ + bin), longest_);
    }
    return longest_;
}

std::vector<std::pair<Duration, std::uint32_t>> Histogram::bins() const {
    std::vector<std::pair<Duration, std::uint32_t>> used;
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
        if (bins_[bin] != 0) used.emplace_back(std::min(top_of(first_bin_ + bin), longest_), bins_[bin]);
    }
    return used;
}

void Slot::merge(const Slot& other) {
    inputs += other.inputs;
    messages += other.messages;
    backlog_joined += other.backlog_joined;
    backlog_left += other.backlog_left;
    waits.merge(other.waits);
    bystanders.merge(other.bystanders);
    longest_past_backup = std::max(longest_past_backup, other.longest_past_backup);
    longest_acknowledgement = std::max(longest_acknowledgement, other.longest_acknowledgement);
    storm_waits.merge(other.storm_waits);
    longest_storm_acknowledgement = std::max(longest_storm_acknowledgement, other.longest_storm_acknowledgement);
    acknowledged += other.acknowledged;
    latest_send = std::max(latest_send, other.latest_send);
    slowest_acknowledgement.merge(other.slowest_acknowledgement);
    slowest_record.merge(other.slowest_record);
}

std::optional<Duration> Slot::longest_wait() const {
    if (waits.count() == 0 && longest_acknowledgement == Duration{}) return std::nullopt;
    return std::max(waits.longest(), longest_acknowledgement);
}

std::size_t Timeline::place_of(Instant moment) const {
    return static_cast<std::size_t>(std::max(moment - start_, Duration{}) / slot_length);
}

Instant Timeline::align(Instant moment) const {
    return start_ + slot_length * static_cast<std::int64_t>(place_of(moment + slot_length - Duration{1}));
}

Slot& Timeline::at(Instant due) {
    return slots_[place_of(due)];
}

Slot& Timeline::note_acknowledgement(Instant due, Instant now) {
    Slot& slot = at(due);
    slot.longest_acknowledgement = std::max(slot.longest_acknowledgement, now - due);
    ++slot.acknowledged;
    if (now - due <= normal_wait) return slot;
    ++slot.backlog_joined;
    ++at(now - normal_wait).backlog_left;
    return slot;
}

std::uint64_t Timeline::backlog_at(Instant moment) const {
    const Slot before = between(start_, moment);
    return before.backlog_joined - before.backlog_left;
}

void Timeline::merge(const Timeline& other) {
    for (const auto& [place, slot] : other.slots_) slots_[place].merge(slot);
}

Slot Timeline::between(Instant from, Instant to) const {
    Slot sum;
    const std::size_t end = place_of(align(to));
    for (auto slot = slots_.lower_bound(place_of(align(from))); slot != slots_.end() && slot->first < end; ++slot) {
        sum.merge(slot->second);
    }
    return sum;
}

}  // namespace tandem::bench
