// Walks a shard's processes for all its queries at once, so that a state is fetched and saved once for as many of them
// as need it. It wakes nobody, and changes nothing that a snapshot or a replay shows.
#pragma once

#include <map>

#include "runtime/cut/query_run.hpp"

namespace tandem::runtime {

class QueryWalk {
public:
    explicit QueryWalk(const ShardState& shard) : shard_(shard) {}

    // At the query's cut.
    void begin(CutId cut, ByteView plan, const query::SharedBytes& held);
    // Null if this copy does not have it.
    [[nodiscard]] const QueryRun* find(CutId cut) const;
    void drop(CutId cut);

    [[nodiscard]] bool has_work() const { return !walkers_.empty(); }
    // For about half a millisecond.
    void work();
    // Before the process there changes.
    void read(std::size_t place) {
        if (has_work()) read_for_all(place);
    }

private:
    struct Walker {
        QueryRun* run = nullptr;
        std::size_t next = 0;  // Every place before it has been read.
    };

    void fetch_batch(Walker& walker);
    void read_for_all(std::size_t place);
    void read_for_those_due(std::size_t place);
    void attempt(QueryRun& run, const auto& step);
    void forget_those_over();

    const ShardState& shard_;
    std::map<CutId, std::unique_ptr<QueryRun>> runs_;
    std::vector<Walker> walkers_;  // Of the runs that are not over, which take turns to lead the way.
    std::vector<std::size_t> batch_;
    std::vector<QueryRun*> due_;
    Buffer state_;
    std::size_t work_ns_ = 0;  // Reckoned, since the node's clock is too coarse.
    bool has_ended_any_ = false;
};

}  // namespace tandem::runtime
