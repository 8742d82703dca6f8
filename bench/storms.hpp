// The storms of the national load, in each of which a tenth of the meters wake within a second.
#pragma once

#include <boost/json/object.hpp>

#include "bench/options.hpp"
#include "bench/timeline.hpp"

namespace tandem::bench {

struct Storm {
    static constexpr Duration length{1'000'000};

    std::uint32_t number = 0;
    StormKind kind = StormKind::inputs;
    std::uint32_t region = 0;
    Instant began;

    // An ordinary reading that was due just before can still be on its way.
    [[nodiscard]] Instant felt_from() const { return began - Timeline::slot_length; }
    // Until its last record and acknowledgement had come, and at least for its length.
    [[nodiscard]] Instant felt_until(const Timeline& timeline) const;
};

std::uint32_t region_of_storm(const Options& options, std::uint32_t number);
// How long before measuring the generators must have the plan, so that the storms' timers are set by then.
Duration notice_for_storms(const Options& options);
// Each comes in the middle of its part of the run that starts at `from`.
std::vector<Storm> plan_storms(const Options& options, Instant from);

void add_storms(const std::vector<Storm>& storms, const Timeline& timeline, Instant from, boost::json::object& figures);

}  // namespace tandem::bench
