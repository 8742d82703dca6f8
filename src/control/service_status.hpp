// What the status says of outside services.
#pragma once

#include <boost/json/array.hpp>

#include "cluster/map/map.hpp"
#include "protocol/service_totals.hpp"

namespace tandem {

// Each that is set, or that calls wait for.
boost::json::array services_json(const Map& map, ServiceTotals totals);
std::vector<std::string> advice_on_services(const Map& map, const ServiceTotals& totals);

}  // namespace tandem
