// How figures are written. One that could not be measured is null.
#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "bench/timeline.hpp"

namespace tandem::bench {

// To two decimals.
double rounded(double value);
boost::json::value milliseconds(std::optional<Duration> time);
boost::json::value quantile(const Histogram& histogram, double fraction);
std::int64_t mebibytes(std::uint64_t bytes);

// On one line, for a person.
std::string show(const boost::json::value& value);
// As JSON. Boost.JSON would write 12.5 as 1.25E1.
std::string to_text(const boost::json::value& value);

}  // namespace tandem::bench
