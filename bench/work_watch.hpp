// Adds up what the boxes count of their own work while the benchmark measures. Each box is asked once a second, on a
// thread of its own, so one that dies loses at most its last second and holds up no other.
#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <future>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem::bench {

struct WorkDone {
    std::map<std::string, std::uint64_t> counts;  // By their paths in /v1/work, such as "loads/woken".
    Duration box_time{};                          // That the counts cover, summed over the boxes.

    // What one box has added between two of its answers. If it has restarted meanwhile, that is all of the later one.
    void add(const boost::json::object& earlier, const boost::json::object& later);
    // Of all the counts whose paths begin so.
    [[nodiscard]] std::uint64_t total(std::string_view prefix) const;
};

class WorkWatch {
public:
    // It watches from now until the time in `stop`, which must outlive it.
    WorkWatch(const ClusterFile& cluster, const std::atomic<Instant>& stop);
    WorkWatch(const WorkWatch&) = delete;
    WorkWatch& operator=(const WorkWatch&) = delete;
    ~WorkWatch() { is_abandoned_ = true; }

    // Waits for the stop. Empty if no box counts its work, as those of 0.6.1 do not.
    std::optional<WorkDone> finish();

private:
    [[nodiscard]] WorkDone watch(const std::string& endpoint) const;

    ClusterFile cluster_;
    const std::atomic<Instant>& stop_;
    std::atomic<bool> is_abandoned_ = false;
    std::vector<std::future<WorkDone>> boxes_;
};

// `events` are those of the whole cluster, if this run knows them. Otherwise the boxes' own count is used.
void add_work(const std::optional<WorkDone>& work, std::optional<std::uint64_t> events, boost::json::object& figures);

}  // namespace tandem::bench
