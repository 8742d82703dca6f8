// What readings leave of a lane's cores and links, for the repairs that no client waits for. Each use has a rate, which
// falls quickly while the lane is pressed, soon regains a modest level, and rises beyond that only slowly and while it
// is used up. Its least rate rises while it is held to that, so every repair ends soon. The store does the same for the
// disk (disk_slack.hpp). See journal/pacing-repair.md.
#pragma once

#include <array>

#include "replication/tuning.hpp"

namespace tandem {

class Leeway {
public:
    enum class Use : std::uint8_t { sending, fetching, replaying };

    explicit Leeway(const Tuning& tuning);

    // In each sweep. `logged_bytes` is all that the lane has logged so far.
    void judge(bool is_pressed, std::uint64_t logged_bytes, Instant now);

    [[nodiscard]] bool allows(Use use) const { return is_idle_ || budgets_[std::size_t(use)].credit > 0; }
    // It may overdraw. What clients wait for is spent too, without asking, so that the rest makes way for it.
    void spend(Use use, std::size_t bytes) { budgets_[std::size_t(use)].credit -= static_cast<double>(bytes); }

    // The lane has not been pressed of late.
    [[nodiscard]] bool is_ample() const { return is_idle_ || ease_ >= 1.0 / 2; }
    // For a load or a snapshot, which cannot be slowed once it has begun.
    [[nodiscard]] bool lets_begin(Instant waiting_since) const {
        return is_ample() || now_ - waiting_since >= tuning_.repair_yields_for;
    }
    [[nodiscard]] Instant last_ample_at() const { return ample_at_; }

private:
    struct Budget {
        double surplus = 1;  // A factor, which sustained use has earned.
        double credit = 0;   // In bytes.
        double urgency = 1;  // A factor on the least rate, which a long wait has earned.
    };

    const Tuning& tuning_;
    std::array<Budget, 3> budgets_;
    double ease_ = 1;  // The part of the modest rate that pressure has left.
    std::uint64_t logged_bytes_ = 0;
    Instant logged_at_;
    Instant ample_at_;
    Instant now_;
    bool is_idle_ = true;  // It logs nothing, so it has no readings to make way for.
};

}  // namespace tandem
