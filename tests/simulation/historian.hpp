// Reads every cell through one durable consumer, and acknowledges now and then. It fails the run unless it gets each
// cell's notes once, in order and as they were emitted, and leaves nothing behind.
#pragma once

#include "protocol/backlog_totals.hpp"
#include "simulation/workload.hpp"

namespace tandem::sim {

class Historian {
public:
    // Runs until every shard has the consumer, so it must come before the workload starts.
    Historian(Cluster& cluster, Workload& workload, std::uint64_t quota_bytes = 0);

    void start();
    // After the workload has finished.
    void finish();

    // Runs until every shard has answered.
    BacklogTotal backlog();
    [[nodiscard]] std::uint64_t records() const { return records_; }

private:
    void take(const KeptRecord& record, StreamPosition position);
    void acknowledge_later();
    void ask_every_shard(const request::Any& request, const Client::OnAnswer& on_answer, const Job& then);
    void await_every_shard(const request::Any& request, const Client::OnAnswer& on_answer);
    void expect_done(const answer::Any& answer);

    Cluster& cluster_;
    Workload& workload_;
    Client& client_;
    std::map<std::string, Mark> marks_;
    std::uint64_t records_ = 0;
    StreamPosition position_;
    bool is_finished_ = false;
};

}  // namespace tandem::sim
