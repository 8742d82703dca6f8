// What the status shows of one box's own figures.
#pragma once

#include <boost/json/value.hpp>

#include "control/status.hpp"

namespace tandem {

inline std::int64_t whole_ms(Duration length) {
    return length / std::chrono::milliseconds(1);
}

std::int64_t replay_since_ms(const BoxFigures& box);
boost::json::object figures_json(const BoxFigures& box);
boost::json::array nodes_json(const BoxFigures& box);

}  // namespace tandem
