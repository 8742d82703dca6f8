#include "control/service_status.hpp"

#include <fmt/format.h>

#include <boost/json/value.hpp>

namespace tandem {
namespace {

bool is_set(const Map& map, const std::string& service) {
    return std::ranges::count(map.later.since_9.services, service, &ServicePlace::name) != 0;
}

}  // namespace

boost::json::array services_json(const Map& map, ServiceTotals totals) {
    for (const ServicePlace& place : map.later.since_9.services) totals.try_emplace(place.name);
    boost::json::array listed;
    for (const auto& [name, total] : totals) {
        listed.push_back({{"name", name},
                          {"set", is_set(map, name)},
                          {"waiting", total.waiting},
                          {"failing", total.failing},
                          {"last_failure", total.failing == 0 ? boost::json::value() : total.last_failure.c_str()}});
    }
    return listed;
}

std::vector<std::string> advice_on_services(const Map& map, const ServiceTotals& totals) {
    std::vector<std::string> advice;
    for (const auto& [name, total] : totals) {
        if (!is_set(map, name)) {
            advice.push_back(
                fmt::format("The service {0} is not set, and {1} {2} for it. Run `tandem service set {0} --url URL`.",
                            name, total.waiting, total.waiting == 1 ? "call waits" : "calls wait"));
        } else if (total.failing != 0) {
            advice.push_back(fmt::format(
                "{} {} to the service {} {} failing{}{}. Mend the service or its settings. `tandem ps --waiting` "
                "lists the handlers that wait for it.",
                total.failing, total.failing == 1 ? "call" : "calls", name, total.failing == 1 ? "is" : "are",
                total.last_failure.empty() ? "" : ": ", total.last_failure));
        }
    }
    return advice;
}

}  // namespace tandem
