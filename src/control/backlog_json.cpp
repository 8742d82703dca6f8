#include "control/backlog_json.hpp"

#include <boost/json/value_from.hpp>

namespace tandem {

boost::json::object backlog_json(const BacklogTotal& total, WallTime now) {
    return {{"name", total.spec.name},
            {"prefix", total.spec.prefix},
            {"types", boost::json::value_from(total.spec.types)},
            {"records", total.records},
            {"bytes", total.bytes},
            {"age_ms", total.age(now) / std::chrono::milliseconds(1)},
            {"quota_bytes", total.spec.quota_bytes},
            {"quota_percent", total.quota_percent}};
}

boost::json::array backlogs_json(const BacklogTotals& totals, WallTime now) {
    boost::json::array listed;
    for (const auto& [name, total] : totals) listed.push_back(backlog_json(total, now));
    return listed;
}

}  // namespace tandem
