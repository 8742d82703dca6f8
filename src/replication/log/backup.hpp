// A backup in one term: makes its log equal to the primary's and says how much of that is on disk.
// The caller has checked that the term is one which this box may still follow.
#pragma once

#include "replication/log/replica.hpp"

namespace tandem {

class Backup {
public:
    Backup(LaneContext& lane, Replica& replica, Term term) : lane_(lane), replica_(replica), term_(term) {}

    [[nodiscard]] Term term() const { return term_; }
    // Its log is known to equal the primary's up to some point, so a snapshot would be of use.
    [[nodiscard]] bool has_matched() const { return matched_.has_value(); }

    void on(const peer::Append& append);
    void on(const peer::Probe& probe);
    void acknowledge();
    void sweep();

private:
    bool is_open();
    [[nodiscard]] Position end_of_erased() const;
    // True if the log has this entry of the primary's, and so all before it.
    bool compare(Position position);
    void take(const Entry& entry, ByteView bytes);
    void learn(LogIndex committed, std::uint64_t kept, std::uint64_t held_back);
    void report_status(std::optional<Instant> missed);
    [[nodiscard]] LogIndex held() const;
    [[nodiscard]] LogIndex differs_at() const { return replica_.difference().value_or(Difference{}).index; }

    LaneContext& lane_;
    Replica& replica_;
    Term term_;
    bool has_begun_ = false;
    std::optional<LogIndex> matched_;        // Entries beyond this may be left over from an earlier term.
    LogIndex candidate_{~std::uint64_t{0}};  // Those beyond this are known to be.
    LogIndex acknowledged_{};
    bool was_unbroken_ = false;
    LogIndex reported_difference_{};
    peer::Readiness reported_ = peer::Readiness::opening;
};

}  // namespace tandem
