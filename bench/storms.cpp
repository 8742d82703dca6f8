#include "bench/storms.hpp"

#include <boost/json.hpp>

#include "bench/figure_format.hpp"
#include "bench/national/messages.hpp"

namespace tandem::bench {

using namespace std::chrono_literals;

Instant Storm::felt_until(const Timeline& timeline) const {
    Instant until = began + length;
    for (Instant from = began; from < began + length; from += Timeline::slot_length) {
        const Instant to = from + Timeline::slot_length;
        until = std::max(until, to + timeline.between(from, to).longest_storm_wait());
    }
    return until;
}

std::uint32_t region_of_storm(const Options& options, std::uint32_t number) {
    return static_cast<std::uint32_t>((options.seed + number) % national::regions);
}

Duration notice_for_storms(const Options& options) {
    constexpr std::uint32_t processes_for_a_second = 10'000'000;
    const auto by_timers = std::ranges::count(plan_storms(options, {}), StormKind::timers, &Storm::kind);
    return by_timers == 0 ? 100ms : 2s + by_timers * Duration(1s) * options.processes / processes_for_a_second;
}

std::vector<Storm> plan_storms(const Options& options, Instant from) {
    constexpr std::uint32_t kinds = 3;
    std::vector<Storm> storms;
    for (std::uint32_t number = 0; number < options.storms; ++number) {
        const Instant middle = from + options.length * (2 * number + 1) / (2 * options.storms);
        storms.push_back({number, options.storm_kind.value_or(static_cast<StormKind>(number % kinds)),
                          region_of_storm(options, number), Timeline(from).align(middle - Storm::length / 2)});
    }
    return storms;
}

void add_storms(const std::vector<Storm>& storms, const Timeline& timeline, Instant from,
                boost::json::object& figures) {
    if (storms.empty()) return;
    boost::json::array each;
    Slot all;
    for (const Storm& storm : storms) {
        const Slot during = timeline.between(storm.felt_from(), storm.felt_until(timeline));
        all.merge(during);
        each.push_back({{"by", name_of(storm.kind)},
                        {"at_s", rounded(in_seconds(storm.began - from))},
                        {"p99_ms", quantile(during.waits, 0.99)},
                        {"longest_wait_ms", milliseconds(during.longest_wait())},
                        {"own_p50_ms", quantile(during.storm_waits, 0.5)},
                        {"own_longest_ms", milliseconds(during.longest_storm_wait())}});
    }
    figures["storm_p99_ms"] = quantile(all.waits, 0.99);
    figures["storm_longest_wait_ms"] = milliseconds(all.longest_wait());
    figures["storm_own_longest_ms"] = milliseconds(all.longest_storm_wait());
    figures["storms"] = std::move(each);
}

}  // namespace tandem::bench
