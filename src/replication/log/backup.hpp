// A backup or joiner in one epoch: makes its log equal to the primary's and says how much of that is on disk.
// It exists only while the map names that epoch, so a replaced primary gets no answer and can commit nothing.
#pragma once

#include "replication/log/replica.hpp"

namespace tandem {

class Backup {
public:
    // A joiner's log begins wherever the primary's commit point is.
    Backup(LaneContext& lane, Replica& replica, const ShardPlan& plan, bool log_has_begun)
        : lane_(lane),
          replica_(replica),
          epoch_(plan.epoch),
          primary_(plan.primary()),
          log_has_begun_(log_has_begun),
          matched_(replica.log().committed()) {}

    [[nodiscard]] bool log_has_begun() const { return log_has_begun_; }

    void on(BoxId from, const peer::Append& append);
    void on(BoxId from, const peer::Probe& probe);
    // The primary hands out only committed snapshots, which tells the joiner of a commit point too.
    void install(const ShardSnapshot& snapshot);
    void acknowledge();
    void sweep();

private:
    bool heed(BoxId from, Epoch epoch, LogIndex committed);
    void take(const Entry& entry, ByteView bytes);
    void report_standing(std::optional<Instant> missed);
    [[nodiscard]] LogIndex held() const { return std::min(matched_, replica_.log().durable()); }
    [[nodiscard]] bool behind() const { return replica_.lag() > lane_.tuning.lag_that_slows; }

    LaneContext& lane_;
    Replica& replica_;
    Epoch epoch_;
    BoxId primary_;
    bool log_has_begun_;
    LogIndex matched_;  // Entries beyond this may be left over from an earlier epoch.
    LogIndex acknowledged_{};
};

}  // namespace tandem
