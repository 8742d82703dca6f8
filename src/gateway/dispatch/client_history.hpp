// Clients as witnesses of the cluster's history. Disks that all go back to one moment look like those of a blackout, so
// only someone who saw what came later can tell. Each answer therefore has a *mark*, and a client repeats the highest.
//
// A mark has the time of a committed entry, and the run of its branch (protocol/branches.hpp). The shard that has that
// entry was in that run at that time. If no shard was, the entry is in no log, whatever the clocks have done.
#pragma once

#include <set>

#include "gateway/dispatch/calls.hpp"

namespace tandem {

using HistoryMark = std::uint64_t;

class ClientHistory {
public:
    enum class Verdict : std::uint8_t {
        stands,
        undecided,          // More shards must answer.
        box_is_behind,      // The client has seen a recovery that this box has not.
        of_former_cluster,  // A recovery has made this a new cluster since.
        is_lost,
    };

    explicit ClientHistory(Calls& calls) : calls_(calls) {}

    void on_map(const Map& map);
    void on_committed(WallTime time);
    // By the shards' clock. No answer so far is from a later entry.
    [[nodiscard]] WallTime latest_committed() const { return latest_committed_; }
    // For a client whose own mark stands. Zero if there is nothing to tell.
    [[nodiscard]] HistoryMark mark() const;
    [[nodiscard]] Verdict judge(HistoryMark seen) const;
    // For a mark that is undecided. Asks the shards, and calls `done` once the mark can be
    // judged or some shard has failed to answer.
    void inquire(HistoryMark seen, std::function<void()> done);
    // So that marks which are given from now on will need no inquiry.
    void prepare();

private:
    // Some shard's log has these milliseconds, in that run or in any.
    struct Span {
        std::uint64_t from = 0;
        std::uint64_t to = 0;
        std::optional<std::uint64_t> run;
    };
    struct Inquiry {
        HistoryMark seen = 0;
        std::function<void()> done;
    };

    void ask_remaining_shards();
    void take(ShardId shard, const answer::Any& answer);
    void add_spans(const LoggedBranches& branches);
    void add_span(WallTime from, WallTime to, std::optional<std::uint64_t> run = std::nullopt);
    void end_inquiries();

    Calls& calls_;
    HistoryMark timeless_mark_ = 0;
    BranchId branch_{};
    WallTime latest_committed_;
    WallTime first_committed_ = WallTime::max();  // In this run. No disk has gone back since, as that takes a restart.
    std::set<ShardId> answered_;                  // In this branch.
    std::vector<Span> spans_;
    bool is_asking_ = false;
    std::vector<Inquiry> inquiries_;
};

}  // namespace tandem
