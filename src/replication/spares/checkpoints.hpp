// How a spare gets its snapshots, since it has no state to take them of. At a *checkpoint*, two executing members take
// a snapshot at the same entry, and each tells the spares its digest. A spare fetches one only if the two agree, so
// what one copy alone has wrong never replaces a log. Two spares fetch from different members, so the same holds for
// bytes that are damaged after the digest.
// If the members disagree, or no checkpoint has come for minutes, the spare executes its own log until it has saved a
// snapshot of its own.
#pragma once

#include "replication/repair/transfer.hpp"

namespace tandem {

class Checkpoints {
public:
    Checkpoints(LaneContext& lane, Replica& replica) : lane_(lane), replica_(replica) {}

    // The term whose log this copy is known to share, if there is one. Only that term's checkpoints are of use.
    void follow(std::optional<Term> term);
    void sweep();
    void on(BoxId from, const peer::CheckpointTaken& taken);
    void on(BoxId from, const peer::Chunk& chunk);

private:
    struct Report {
        BoxId from = 0;
        peer::CheckpointTaken taken;
    };

    [[nodiscard]] bool only_logs() const { return replica_.state() == Replica::State::logging; }
    [[nodiscard]] bool is_about_to_execute() const;
    [[nodiscard]] bool can_use(Position position, Position extends) const;
    [[nodiscard]] Position snapshot_to_extend() const;
    [[nodiscard]] bool must_take_its_own() const;
    void start_afresh();
    void ask();
    void decline(const Report& report);
    void note_disagreement(const Report& one, const Report& other);
    void save_if_committed();

    LaneContext& lane_;
    Replica& replica_;
    std::optional<Term> term_;
    unsigned tries_ = 0;  // Since the last save.
    bool have_members_differed_ = false;
    Instant ask_at_;
    Instant content_at_;  // When it last wanted no snapshot.
    bool has_alerted_ = false;
    std::vector<Report> unmatched_;  // The first report of each of the latest few checkpoints.
    std::optional<Download> download_;
    std::optional<ShardSnapshot> fetched_;
    std::uint64_t expected_increment_bytes_ = 0;
};

}  // namespace tandem
