// Clients as witnesses of the cluster's history. Disks that all go back to one moment look like those of a blackout, so
// only someone who saw what came later can tell. Each answer therefore has a *mark*, and a client repeats the highest.
//
// A mark has the time of a committed entry. A log's times never fall, so the shard that has that entry has no pause
// around that time. If every shard has one, the entry is in no log. That holds whatever the clocks do. Nor is it in any
// if no log has reached that time, as when the clocks have gone back with the disks.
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
    struct Inquiry {
        HistoryMark seen = 0;
        std::function<void()> done;
        bool awaits_round = true;  // Not every shard has been asked since it began.
    };

    // Of every time that this gateway can expect of a shard.
    [[nodiscard]] bool is_ahead(HistoryMark seen) const;
    void ask_remaining_shards();
    void on_pauses(ShardId shard, const std::vector<LogPause>& pauses);
    void end_round(bool have_all_answered);
    void end_inquiries();

    Calls& calls_;
    HistoryMark timeless_mark_ = 0;
    WallTime latest_committed_;
    Instant latest_heard_at_;
    std::set<HistoryMark> unreached_;             // Clients had these before any log had their times.
    WallTime first_committed_ = WallTime::max();  // In this run. No disk has gone back since, as that takes a restart.
    std::set<ShardId> answered_;
    std::vector<LogPause> shared_pauses_;  // Of all the shards that have answered.
    bool is_asking_ = false;
    std::vector<Inquiry> inquiries_;
};

}  // namespace tandem
