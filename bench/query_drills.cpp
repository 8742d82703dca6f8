#include "bench/query_drills.hpp"

#include <boost/json.hpp>
#include <future>
#include <set>

#include "bench/national/messages.hpp"
#include "bench/wrong_answer.hpp"
#include "client/rest/query.hpp"
#include "examples/grid/layout.hpp"

namespace tandem::bench {
namespace {

std::uint64_t number_in(const boost::json::value& row, std::string_view column) {
    return row.at(column).to_number<std::uint64_t>();
}

}  // namespace

QueryDrills::QueryDrills(const Options& options, const ClusterFile& cluster)
    : options_(options),
      cluster_(cluster),
      is_national_(options.load == Load::national),
      meters_(substations_of(options) * (is_national_ ? national::meters_per_feeder : grid::meters_per_substation)),
      readings_(is_national_ ? "readings" : "books.readings"),
      faults_(is_national_ ? "books.out_of_turn" : "books.out_of_order") {}

QueryDrills::Rows QueryDrills::ask(const std::string& sql, std::uint32_t box) const {
    ClusterFile cluster = cluster_;
    std::ranges::rotate(cluster.endpoints,
                        cluster.endpoints.begin() + static_cast<std::ptrdiff_t>(box % cluster.endpoints.size()));
    rest::Client client(cluster, options_.patience);
    Rows rows;
    rest::ask_query(client, sql, /*names_enumerators=*/false, options_.patience)
        .for_each_row([&](std::string_view row) { rows.push_back(rest::parse_json(row)); });
    return rows;
}

void QueryDrills::run(std::uint32_t turn) {
    std::vector<std::future<std::uint64_t>> asked;
    for (std::uint32_t each = turn; each < turn + options_.queries_at_once; ++each) {
        asked.push_back(std::async(
            std::launch::async, [this, each] { return each % 2 == 0 ? check_groups(each) : (check_filter(each), 0); }));
    }
    std::uint64_t most = readings_seen_;
    for (std::future<std::uint64_t>& readings : asked) most = std::max(most, readings.get());
    readings_seen_ = most;
}

std::uint64_t QueryDrills::check_groups(std::uint32_t box) const {
    const Rows rows =
        ask(fmt::format("select {0} % 10 as digit, count(*) as meters, sum({0}) as total, sum({1}) as faults "
                        "from meter group by digit",
                        readings_, faults_),
            box);
    std::uint64_t meters = 0;
    std::uint64_t readings = 0;
    for (const boost::json::value& row : rows) {
        meters += number_in(row, "meters");
        readings += number_in(row, "total");
        const bool adds_up = number_in(row, "total") % 10 == number_in(row, "digit") * number_in(row, "meters") % 10;
        if (!adds_up || number_in(row, "faults") != 0) throw WrongAnswer("a query gave the group {}", serialize(row));
    }
    if (meters != meters_) throw WrongAnswer("a query counted {} of {} meters", meters, meters_);
    if (readings < readings_seen_) throw WrongAnswer("a query counted {} readings after {}", readings, readings_seen_);
    return readings;
}

// The `or` keeps a shard from passing over a meter by its name alone.
void QueryDrills::check_filter(std::uint32_t box) const {
    constexpr std::uint32_t limit = 100;
    const bool ends_with_group = options_.grouped && is_national_;
    const std::string ending = ends_with_group ? "777{" : "777";
    const Rows rows = ask(fmt::format("select _name, {} as count from meter where {} > 0 or _name like '%{}{}' "
                                      "order by 2 desc limit {}",
                                      readings_, faults_, ending, ends_with_group ? "%" : "", limit),
                          box);
    std::set<std::string> names;
    for (std::uint64_t before = UINT64_MAX; const boost::json::value& row : rows) {
        const std::string name(row.at("_name").as_string());
        const bool is_in_order = number_in(row, "count") <= std::exchange(before, number_in(row, "count"));
        if (!is_in_order || name.find(ending) == std::string::npos || !names.insert(name).second)
            throw WrongAnswer("a query gave the row {}", serialize(row));
    }
    const std::uint32_t expected = std::min(limit, (meters_ + 222) / 1000);
    if (rows.size() != expected) throw WrongAnswer("a query gave {} rows in place of {}", rows.size(), expected);
}

void QueryDrills::audit() {
    if (options_.queries == 0) return;
    const auto total_of = [&](std::string_view type) {
        const char* const field = is_national_ ? "books.taken.total" : "total";
        return serialize(ask(fmt::format("select sum({}) as total from {}", field, type)).at(0));
    };
    const std::string of_meters = total_of("meter");
    const std::string above = total_of(is_national_ ? "transformer" : "feeder");
    if (of_meters != above) throw WrongAnswer("queries gave {} for the meters, and {} above them", of_meters, above);
}

}  // namespace tandem::bench
