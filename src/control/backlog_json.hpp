// Consumers as the status and GET /v1/consumers show them.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>

#include "protocol/backlog_totals.hpp"

namespace tandem {

boost::json::object backlog_json(const BacklogTotal& total, WallTime now);
boost::json::array backlogs_json(const BacklogTotals& totals, WallTime now);

}  // namespace tandem
