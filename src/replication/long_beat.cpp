#include "replication/long_beat.hpp"

#include <algorithm>
#include <vector>

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Over a shorter one, a commit and its messages fit a short beat or two.
constexpr Duration least_round_trip = 3ms;
// Each beat costs a packet to every lane and an entry for every shard, and a commit that is late waits for a whole one.
constexpr Duration longest_when_calm = 20ms;
// Where inputs wait for cores anyway, the cheapest beat gives the shortest waits.
constexpr Duration longest_when_pressed = 36ms;
constexpr Duration pressure_lingers = 2s;
// What a commit may take beyond the round trip. One that takes longer has a short machine on its way.
constexpr Duration most_work = 12ms;
constexpr Duration time_to_release = 3500us;  // For packing and sending the packets, and taking them in.
// With fewer, most lanes would get no packet in a short beat either, and waiting for a long one would gain little.
constexpr std::uint64_t busy_letters_per_second = 5'000;
// Lanes that have heard slightly different reports still come to the same length.
constexpr Duration length_step = 500us;
constexpr Duration least_clock_step = 1ms;

Duration percentile(std::vector<Duration> values, std::size_t percent) {
    if (values.empty()) return {};
    const auto place = values.begin() + static_cast<std::ptrdiff_t>(values.size() * percent / 100);
    std::ranges::nth_element(values, place);
    return *place;
}

}  // namespace

Duration LongBeat::among_lanes(std::size_t percent, Duration (*value)(const Heard&)) const {
    std::vector<Duration> values;
    values.reserve(heard_.size());
    for (const auto& [lane, heard] : heard_) values.push_back(value(heard));
    return percentile(std::move(values), percent);
}

bool LongBeat::most_lanes(std::size_t lanes, bool peer::LongBeatReport::*say) const {
    const auto count = std::ranges::count_if(heard_, [&](const auto& each) { return each.second.report.*say; });
    return std::cmp_greater(2 * count, lanes);
}

void LongBeat::on(Endpoint from, const peer::LongBeatReport& report, Duration round_trip, Instant arrival) {
    heard_[from] = {report, round_trip, report.clock + round_trip / 2 - arrival, arrival};
}

std::optional<peer::LongBeatReport> LongBeat::end_beat(Instant now, const Load& load, std::size_t lanes) {
    if (load.is_pressed) pressed_until_ = now + pressure_lingers;
    const auto round_at = [&](Instant time) { return (time + clock_ahead_).time_since_epoch() / round; };
    if (round_at(now) == round_at(judged_at_) || now < judged_at_ + round / 2) return std::nullopt;
    const auto rate = (load.letters - std::exchange(letters_, load.letters)) * 1000 /
                      static_cast<std::uint64_t>((now - judged_at_) / 1ms);
    is_busy_ = rate >= busy_letters_per_second / (is_busy_ ? 2 : 1);
    judge(now, lanes);
    return peer::LongBeatReport{.clock = now + clock_ahead_,
                                .beat = length_,
                                .round_trip = among_lanes(85, [](const Heard& heard) { return heard.round_trip; }),
                                .commit_time = percentile({commit_times_.begin(), commit_times_.end()}, 75),
                                .is_busy = is_busy_,
                                .is_pressed = now < pressed_until_};
}

void LongBeat::judge(Instant now, std::size_t lanes) {
    judged_at_ = now;
    std::erase_if(heard_, [&](const auto& each) { return each.second.at < now - memory; });
    // A report that has waited on its way shows a clock that is behind, so the middle one would be late.
    const Duration ahead = among_lanes(75, [](const Heard& heard) { return heard.clock_ahead; });
    if (!heard_.empty() && std::chrono::abs(ahead - clock_ahead_) >= least_clock_step) clock_ahead_ = ahead;
    length_ = most_lanes(lanes, &peer::LongBeatReport::is_busy) ? choose_length(lanes) : Duration{};
}

// It goes only by what all lanes have heard, and not by its own last choice, which brings a stray lane back into step.
Duration LongBeat::choose_length(std::size_t lanes) {
    const Duration round_trip = among_lanes(50, [](const Heard& heard) { return heard.report.round_trip; });
    if (round_trip < least_round_trip) return {};
    way_out_ = round_trip / 2 + time_to_release;
    const Duration commit = among_lanes(75, [](const Heard& heard) { return heard.report.commit_time; });
    const Duration hop = std::min(commit, round_trip + most_work) + way_out_;
    const bool is_pressed = most_lanes(lanes, &peer::LongBeatReport::is_pressed);
    const Duration wanted = hop / (1 + hop / (is_pressed ? longest_when_pressed : longest_when_calm));
    const Duration usual = among_lanes(50, [](const Heard& heard) { return heard.report.beat; });
    // Each change makes one beat irregular, so a small one is not worth it.
    const bool suits = wanted <= usual + usual / 16 && wanted > usual - usual / 6;
    return suits ? usual : wanted - wanted % length_step + length_step;
}

LongBeat::Steps LongBeat::next(Instant now) {
    Instant start = now - (now + clock_ahead_).time_since_epoch() % length_;
    // A change of the length or of the clock must not bring the same beat twice.
    if (now > start + length_ / 2 || start < last_start_ + length_ / 2) start += length_;
    last_start_ = start;
    return {start, start + length_ / 4, start + length_ - way_out_ % length_};
}

}  // namespace tandem
