// One box's share of keeping etcd alive, with no I/O. It runs a seat when invited, is the steward while that seat
// leads, and is the founder when it is first in line and etcd has no quorum. At no time can two etcds take swaps,
// unless an operator names a box as gone that is not.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/etcd/founder.hpp"
#include "io/etcd/site_trust.hpp"
#include "io/etcd/steward.hpp"

namespace tandem::etcd {

struct SeatsConfig {
    BoxId self = 0;
    std::uint64_t incarnation = 0;
    Map first_map;         // What the cluster starts with if no box has a map.
    bool had_map = false;  // As in Standing.
    // The operator runs etcd. There are then no seats, and a founding is needed only if no box trusts that etcd.
    bool site_etcd = false;
    bool is_in_other_folder = false;  // Than the one in which this box last ran.
};

class Seats {
public:
    Seats(SeatsConfig config, SeatShell& shell)
        : config_(std::move(config)), shell_(shell), founder_(config_.self, shell) {}

    void on_frame(BoxId from, ByteView frame, Instant now);
    void on_seat_status(const SeatStatus& status, Instant now);
    void on_members(const std::optional<std::vector<ListedMember>>& members, Instant now);
    void on_reading(const StoreReading& reading, Instant now);
    // Has a fresh etcd founded from a map without these boxes. Lapses unless it is repeated within a second.
    void name_gone(const std::vector<BoxId>& boxes, Instant now);
    // A box that was added has been heard, so this cluster has run before and must not be founded from nothing.
    void on_added_box_heard() { config_.had_map = true; }
    // This host has been told to stop.
    void on_departure() { departs_ = true; }
    // False while an operator's etcd may hold an old map. The box then looks for proof that it does not.
    [[nodiscard]] bool permit_swap(Instant now);
    // Call after any of the above, and again no later than the time that it returns.
    Instant tick(Instant now);

    // The newest map that this box has seen, even if it may not act on it.
    [[nodiscard]] const MapPtr& newest() const;
    [[nodiscard]] const Roster& roster() const { return roster_; }
    [[nodiscard]] bool has_quorum(Instant now) const;
    [[nodiscard]] bool site_etcd_is_away(Instant now) const { return config_.site_etcd && trust_.is_away(now); }
    [[nodiscard]] bool has_run_before(Instant now) const { return config_.had_map || now < told_of_past_until_; }
    [[nodiscard]] bool is_seated() const { return seat_.state != SeatState::none; }
    // Whether this box's seat leads, or another box could take it over. Either is worth a wait before a stop.
    [[nodiscard]] bool can_pass_seat_on() const;
    // Whether the quorum would end with this box's seat, but not once the silent seats had been given up.
    [[nodiscard]] bool is_needed_beside_silent_seats() const;
    // The boxes whose seats may not hear the leader, and so may not know the latest members.
    [[nodiscard]] std::vector<BoxId> cut_off_seats() const;
    // Why this box's seat failed to start just now. Empty if it did not.
    [[nodiscard]] std::string trouble(Instant now) const { return now < unfit_until_ ? trouble_ : ""; }
    // Zero unless this box has a seat that is alive, and has not missed an election.
    [[nodiscard]] MemberId live_member() const;
    // The boxes of the newest map, or those that a new cluster starts with.
    [[nodiscard]] const std::vector<Box>& boxes() const;

private:
    void on_roster(const Roster& roster, Instant now);
    void on_announce(BoxId from, const Roster& roster, Instant now);
    void on_hello(BoxId from, const Standing& other, Instant now);
    void on_poll(BoxId from, const frame::Poll& poll, Instant now);
    void on_vote(BoxId from, const frame::Vote& vote, Instant now, bool is_in_other_folder = false);
    void on_gone(const frame::Gone& gone, Instant now);
    void on_deputize(const frame::Deputize& deputize, Instant now);
    void on_map_copy(ByteView bytes);
    void offer_map(BoxId to, MapAge theirs);

    void keep_seat(Instant now);
    void start_seat(const SeatStart& start, MemberId member, Instant now);
    void stop_seat();
    void keep_office();
    Instant seek_steward(Instant now);
    Instant seek_trust(Instant now);
    [[nodiscard]] std::vector<BoxId> few_boxes(std::size_t turn) const;
    Instant act_as_founder(Instant now);
    Instant deputize(BoxId deputy, Instant now);
    void found(Founding founding, Instant now);

    [[nodiscard]] Founding latest_founding() const;
    [[nodiscard]] Electorate electorate() const { return {boxes(), gone_}; }
    [[nodiscard]] bool knows_leader(Instant now) const;
    [[nodiscard]] bool trusts_site_etcd(Instant now) const { return !fenced_ && trust_.holds(newest(), now); }
    [[nodiscard]] Standing standing(Instant now) const;

    SeatsConfig config_;
    SeatShell& shell_;
    Founder founder_;
    std::optional<Steward> steward_;
    bool stepping_ = false;  // A step is under way, perhaps an earlier steward's.
    bool step_is_stale_ = false;

    Roster roster_;
    Instant steward_heard_until_;
    SiteTrust trust_;
    Instant swap_wanted_until_;
    Instant next_inquiry_;
    std::size_t inquiries_ = 0;
    Ballot promised_;
    bool fenced_ = false;
    MapPtr copy_;  // The newest that other boxes have sent. A fenced agent does not take it, but a founder needs it.

    SeatStatus seat_;
    Founding seat_founding_ = 0;
    bool stopping_ = false;
    bool departs_ = false;
    Instant led_until_;
    Instant founding_until_;
    std::string trouble_;
    Instant unfit_until_;
    Instant deputy_until_;
    Instant next_deputizing_;
    Instant listening_until_ = Instant::max();  // Before this, a box with no map founds nothing.

    std::set<BoxId> gone_;
    Instant gone_until_;
    Instant alarmed_until_;
    Instant told_of_past_until_;  // Never passed on, so that it ends with the box that said so.
    Instant next_hello_;
    std::size_t hellos_ = 0;
};

}  // namespace tandem::etcd
