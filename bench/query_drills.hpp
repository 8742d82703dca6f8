// Two queries that read a field of every meter, and whose answers can be checked while the load runs.
#pragma once

#include <boost/json/value.hpp>

#include "bench/options.hpp"
#include "client/rest/client.hpp"

namespace tandem::bench {

// Its calls block, and throw WrongAnswer.
class QueryDrills {
public:
    QueryDrills(const Options& options, const ClusterFile& cluster);

    // The two take turns. With `--queries-at-once`, each turn has several, through the boxes in turn.
    void run(std::uint32_t turn);
    // Once the load has come to rest: the meters' energy must add up to that of the processes above them.
    void audit();

private:
    using Rows = std::vector<boost::json::value>;

    [[nodiscard]] Rows ask(const std::string& sql, std::uint32_t box = 0) const;
    // Returns how many readings the meters have had.
    [[nodiscard]] std::uint64_t check_groups(std::uint32_t box) const;
    void check_filter(std::uint32_t box) const;

    const Options& options_;
    const ClusterFile cluster_;
    const bool is_national_;
    const std::uint32_t meters_;
    const char* const readings_;  // These two are fields.
    const char* const faults_;
    std::uint64_t readings_seen_ = 0;
};

}  // namespace tandem::bench
