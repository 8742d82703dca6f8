// A milestone as both the status and the history show it.
#pragma once

#include <boost/json/object.hpp>

#include "control/history/history.hpp"

namespace tandem {

inline std::int64_t unix_ms(WallTime time) {
    return time.time_since_epoch() / std::chrono::milliseconds(1);
}

inline boost::json::object to_json(const Milestone& milestone) {
    boost::json::object item{{"at_ms", unix_ms(milestone.at)}, {"kind", milestone.kind}, {"text", milestone.text}};
    if (!milestone.box.empty()) item["box"] = milestone.box;
    if (milestone.took) item["took_ms"] = *milestone.took / std::chrono::milliseconds(1);
    return item;
}

}  // namespace tandem
