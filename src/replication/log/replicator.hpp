// The primary's side of one term: ships the log to the other members and finds the commit point.
// An entry is committed once it is on the disks of any three members, at or after the term's first entry. So a member
// that is late holds up nothing, and is sent what it missed when it is back.
//
// While no member is late, only three are given each entry at once. The spares get what is committed in *batches*,
// which cost fewer packets and syncs, and keep out of the commits' way on the disk (journal/the-wait.md).
//
// While the box's links cannot carry a burst to all, two followers get it first, since a commit needs no more. The
// others *give way*, and every copy keeps what they are owed (journal/bugs/large-output-storm.md).
#pragma once

#include <boost/container/static_vector.hpp>

#include "replication/election/quorum.hpp"
#include "replication/log/replica.hpp"

namespace tandem {

class Replicator {
public:
    struct Follower {
        BoxId box = 0;
        LogIndex sent{};
        LogIndex held{};
        LogIndex window_start{};  // What lies between this and `sent` is on its way.
        bool has_matched = false;
        bool unbroken = false;
        bool appended_since_sweep = false;
        bool is_batched = false;
        bool gives_way = false;
        bool is_owed_a_burst = false;           // It has given way, and has yet to catch up.
        std::int64_t batch = 0;                 // The number of its latest.
        Instant waiting_since;                  // For `held` to move, while it is behind `sent`.
        Instant behind_since = Instant::max();  // The commit point, as the sweeps have seen it.
        Instant probed_at;
        Instant resent_at;
        Instant link_full_at;
        Instant steady_since;  // It has been ready, in touch and prompt from then on.
        // As of its last Status.
        peer::Readiness readiness = peer::Readiness::opening;
        LogIndex knows_committed{};
        LogIndex executed{};
        bool is_hurried = false;
        bool lacks_room = false;
        std::optional<Step> fault;
        bool differs = false;
        Difference difference;  // The latest, even if it is over.
        LogIndex may_replay{};  // As it was last told.

        [[nodiscard]] bool only_logs() const { return readiness == peer::Readiness::logging; }
        [[nodiscard]] bool is_live() const { return readiness >= peer::Readiness::behind && !only_logs(); }
    };

    // The map's epoch must be the term's, and the next entry appended its Begin. `votes` say where logs end.
    // After a renewal, what the term before has sent is not sent again, and the answers to it still count.
    Replicator(LaneContext& lane, Replica& replica, Term term, std::span<const Vote> votes, const Replicator* renewed);

    [[nodiscard]] Term term() const { return term_; }
    [[nodiscard]] const auto& followers() const { return followers_; }
    [[nodiscard]] LogIndex first_of_term() const { return first_of_term_; }
    [[nodiscard]] bool term_has_committed() const { return replica_.log().committed() >= first_of_term_; }
    // The last entry that three members hold in unbroken logs, if that is of this term or the renewed one.
    [[nodiscard]] LogIndex saved() const { return saved_; }
    [[nodiscard]] bool is_settled() const { return saved_ >= first_of_term_; }
    // No copy is left that could take over soon, and one on a sound box would if it were given time.
    [[nodiscard]] bool every_backup_is_behind() const { return every_backup_is_behind_; }
    // Commits have waited for long, and the shard has lost a member that could have hidden the late one.
    [[nodiscard]] bool wants_another_member() const;
    // Too few followers for its commit have been sent it over links that have room.
    [[nodiscard]] bool waits_for_links(LogIndex entry) const;

    void ship();
    void ship_batches();
    // However full the link is. A successor that lacked any entry would cut it, and this copy would be loaded again.
    void ship_rest_to(BoxId successor);
    // If that entry is not committed yet, sends it to a spare, which can then stand in for the member that is late.
    void call_on_spare(LogIndex entry);
    void on(BoxId from, const peer::Ack& ack);
    void on(BoxId from, const peer::Status& status, bool is_hurried);
    void advance_commit();
    void sweep();
    void probe_all();
    // Tells a backup that differs to fetch a snapshot.
    void repair(BoxId box);

private:
    using Followers = boost::container::static_vector<Follower, most_members - 1>;

    // Its entries commit by its own members' answers to it, as if it had gone on.
    struct RenewedTerm {
        Term term{};
        LogIndex first{};
        Followers followers;
    };

    // How far three members of one term have come. Zero if that is short of its first entry.
    struct OnThree {
        LogIndex held{};
        LogIndex unbroken{};
    };

    [[nodiscard]] OnThree on_three(const Followers& followers, LogIndex first) const;
    void take_late(BoxId from, const peer::Ack& ack);
    Follower* heed(BoxId from, Term term, LogIndex held, bool unbroken);
    void ship(Follower& follower);
    void ship_through(Follower& follower, LogIndex last);
    void send_entries(Follower& follower, LogIndex through);
    // The spare that is called on first. Null if four members get every entry anyway.
    Follower* understudy();
    void rewind(Follower& follower, const peer::Status& status);
    void probe(Follower& follower, bool skips = false, bool repairs = false);
    void choose_vanguard();
    void choose_batched();
    void choose_who_gives_way();
    void keep_what_members_lack(LogIndex held_by_all);
    [[nodiscard]] bool is_far_slower(const Follower& follower) const;
    [[nodiscard]] bool waits_for_its_batch(const Follower& follower) const;
    [[nodiscard]] LogIndex replayable_by(const Follower& follower) const;
    std::uint64_t hold_back(Follower& follower) const;
    [[nodiscard]] std::uint64_t kept() const { return replica_.log().committed() - replica_.kept_after(); }

    LaneContext& lane_;
    Replica& replica_;
    Term term_;
    LogIndex first_of_term_;
    LogIndex saved_{};
    LogIndex went_by_clock_{};               // As the last sweep saw it,
    Instant goes_by_clock_until_;            // and for how long that is likely to go on.
    Instant stuck_since_ = Instant::max();   // An entry has waited for its commit from then on.
    Instant jammed_since_ = Instant::max();  // Commits have waited for full links from then on.
    bool every_backup_is_behind_ = false;
    // The one backup that replays what no copy has survived yet. So a handler that fails spoils two copies, which is
    // enough for a verdict, and the others go on with no reload.
    std::optional<BoxId> vanguard_;
    LogIndex watched_through_{};  // The lane calls on a spare if these entries are late.
    Instant spare_needed_until_;  // One has lately stood in for a member, and so gets every entry at once.
    Followers followers_;
    std::optional<RenewedTerm> renewed_;  // Until this term is settled.
};

}  // namespace tandem
