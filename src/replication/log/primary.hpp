// The primary of a shard: puts its events in order, has them executed at once, and lets the results out through the
// gate. It outlives changes of term that leave this box the primary.
#pragma once

#include "base/rare.hpp"
#include "replication/channels/channels.hpp"
#include "replication/log/admission.hpp"
#include "replication/log/cut_wait.hpp"
#include "replication/log/entry_packer.hpp"
#include "replication/log/gate.hpp"
#include "replication/log/large_emitters.hpp"
#include "replication/log/letter_window.hpp"
#include "replication/log/replicator.hpp"
#include "replication/log/slow_commits.hpp"
#include "replication/log/tick_alarm.hpp"
#include "replication/log/token_buckets.hpp"
#include "replication/log/verdict.hpp"

namespace tandem {

class Primary {
public:
    Primary(LaneContext& lane, Replica& replica);

    // Called for each claim that this box wins, the first included.
    void begin_term(Term term, std::span<const Vote> votes, bool is_renewal);
    // Ships what it has, and tells the members. What has not left the gate is the next primary's to send.
    void resign(const peer::Resign& resign);
    [[nodiscard]] Term term() const { return replicator_->term(); }
    [[nodiscard]] const Replicator& replicator() const { return *replicator_; }

    // Events to be ordered.
    void on(Endpoint from, const peer::Message& message);
    void on(Endpoint from, const peer::Request& request);
    void on(Endpoint from, const peer::Inputs& inputs);
    void on_alarm();
    void log_clock_step();
    // Other shards, and the backups.
    void on(Endpoint from, const peer::ChannelProbe& probe);
    void on(Endpoint from, const peer::Confirm& confirm);
    void on(Endpoint from, const peer::Resend& resend);
    void on(Endpoint from, const peer::Ack& ack) { replicator_->on(from.box, ack); }
    void on(Endpoint from, const peer::Status& status, bool is_hurried = false);
    void on(Endpoint from, const peer::HurriedStatus& hurried) { on(from, hurried.status, /*is_hurried=*/true); }
    void on_new_primary_of(ShardId shard);
    // Logs what the map has and the log lacks.
    void on_map();
    // The node and the disk.
    void on(const from_node::Inherited& inherited);
    void on(const from_node::ClockMoved& moved) { replica_.advance_clock_to(moved.time); }
    void on(const from_node::WantsSplit& wants) { wish_ = wants.wish; }
    void on(const from_node::Leading& leading);
    void on(const from_node::Executed& executed);
    void on(const from_node::UnsealedCuts& unsealed);
    void on(const from_node::Wake& wake);
    void on(const from_node::Propose& propose);
    void on(const from_node::Faulted& /*faulted*/) { replicator_->probe_all(); }
    void on_synced() { replicator_->advance_commit(); }

    // After any of the above: lets out what is committed, then closes this turn's entry.
    void release();
    // The entry goes to the node alone, as a *draft*, and is logged once the node has run it or it is due. It then has
    // its own transcript, so its outputs need no further commit. If the node is behind, it is logged at once.
    void close_entry();
    // Ships the draft if its time has come, and leaves the next entry open.
    void ship_draft();
    void ship_batches() { replicator_->ship_batches(); }
    void call_on_spare(LogIndex entry) { replicator_->call_on_spare(entry); }
    [[nodiscard]] std::optional<Instant> draft_due() const {
        return draft_.empty() ? std::nullopt : std::optional(draft_due_);
    }
    // Before this primary ends, since its node has run what the log lacks.
    void log_draft();
    void sweep();
    // Splits (split/births.hpp). A child's log needs an event::Inherit, or else goes on without its parent's half.
    [[nodiscard]] bool is_to_inherit() const;
    void inherit(Position split);
    void go_on_as_orphan();
    void on(Endpoint from, const peer::SelfContained& report);
    [[nodiscard]] bool has_saved_on_three() const;
    [[nodiscard]] bool has_saved_everywhere() const;
    // As the parent.
    void on(Endpoint /*from*/, const peer::Weaned& weaned) { release_from(weaned.child); }
    [[nodiscard]] bool has_released(ShardId child) const;
    // For the map: what is committed of this shard's birth, and its wish to split.
    void add_to(Petition& petition) const;
    // These three are for the status. The second counts since it was last called.
    void add_to(work::Waits& waits);
    std::uint64_t take_event_count() { return std::exchange(event_count_, 0); }
    [[nodiscard]] bool pushes_back() const { return service_ && (overloaded(*service_) || holds_inputs()); }
    [[nodiscard]] bool holds_messages() const { return service_ && !deferred_.empty(); }
    // Those of low priority do not count, since they are meant to wait.
    [[nodiscard]] bool holds_inputs() const {
        return service_ && service_->admission.holds_ahead_of(RequestKind::low_input);
    }
    // How long the node has owed its answer to Lead. Nothing is logged meanwhile, so no entry would show it stuck.
    [[nodiscard]] Duration lead_lag() const {
        return !service_ && lead_generation_ > replica_.load_generation() ? lane_.now - lead_ordered_at_ : Duration{};
    }

private:
    using Deferred = std::variant<peer::Message, peer::ChannelProbe, peer::Request>;
    struct Placing {
        LogIndex entry{};
        Endpoint from;
        std::uint64_t id = 0;
    };
    // What is known only once the node has run the whole log, and is lost when the node is loaded again.
    struct Service {
        Channels channels;
        Admission admission;
        Gate gate;
        CutWait cut_wait;
        LetterWindow window;
        LargeEmitters large_emitters;
        ByShard<SendNumber> highest_taken;
        Ownership ownership;  // As of the last entry.
        LogIndex inherited_by{};
        SendNumber last_sent_before = 0;
        // Until this entry's outputs have left the gate, the channels are not those of the node's outbox.
        std::optional<LogIndex> split_at;
        bool has_forked = false;
        bool is_birth_logged = false;
        std::optional<SendNumber> child_awaits;  // It sends nothing until the log has that these are confirmed.
        Fifo<std::pair<LogIndex, std::string>> held_notes;  // Each waits for the transcripts through that entry.
        Ages send_ages;
    };

    // The figures count it as so many events.
    template <class Event>
    void log(const Event& event, std::uint64_t count = 1);
    // Where to put so many.
    Buffer& begin_events(std::uint64_t count);
    template <class Frame>
    void defer(Endpoint from, const Frame& frame);
    void take(Service& service, const peer::Message& message);
    [[nodiscard]] bool has_room_for_messages(Service& service) const;
    void take_deferred_messages(Service& service);
    // These are in primary_in_requests.cpp.
    void offer(Service& service, Endpoint from, Bundle inputs);
    void take(Service& service, Endpoint from, const Bundle& inputs);
    void take(Service& service, Endpoint from, const peer::Request& request);
    void note_request_logged();
    void refuse(Endpoint from, const peer::Request& request);
    void refuse(Endpoint from, const Bundle& inputs);
    void admit_inputs();
    void log_owed_tick(const Service& service);
    // Before a message or a request, which must not pass a timer that is due.
    void log_due_tick(const Service& service) {
        if (tick_alarm_.ring_early()) log_owed_tick(service);
    }
    void note_long_transcripts(Service& service, ByteView transcripts);
    void answer(Service& service, Endpoint from, const peer::ChannelProbe& probe);
    void seal();
    std::optional<event::ClockStep> take_clock_step();
    // Logs what the node has run, without waiting for an event that it could go with.
    void log_transcripts();
    void append(Buffer& events, WallTime time);
    [[nodiscard]] bool is_transcript_awaited() const;
    void ship();
    [[nodiscard]] Entry next_entry(WallTime time, ByteView events) const;
    [[nodiscard]] LogIndex open_index() const { return replica_.log().last() + (draft_.empty() ? 1 : 2); }
    void follow_protocol();
    // These three are in primary_history.cpp.
    void log_start_of_history();
    void follow_branches();
    void log_committed_time();
    void log_outages();
    void mark_ages();
    void tell_if_copies_are_awaited();
    void log_held_notes(Service& service);
    void log_cut_step(CutId cut, CutStep step);
    // False unless the request is one of a cut's two steps that no node sees.
    bool places_cut(Endpoint from, const peer::Request& request);
    void answer_placings();
    void drop_overdue_cuts(Service& service);
    void follow_splits();
    template <class Event>
    void log_alone(const Event& event);
    void log_new_splits(Service& service);
    [[nodiscard]] std::optional<ShardId> child_in_place() const;
    void release_from(ShardId child);
    void own(Service& service, std::span<const from_node::Leading::Taken> taken, const Ownership& ownership);
    void log_confirmed(Service& service);
    Service* service();
    [[nodiscard]] bool is_serving() const { return service_ && lead_generation_ >= replica_.load_generation(); }
    void confirm_highest(Service& service, ShardId sender);
    void judge_own_fault();
    void note_own_difference();
    void judge_differences();
    [[nodiscard]] std::size_t tail_bytes() const;
    [[nodiscard]] bool has_room_for_transcripts() const;
    [[nodiscard]] Admission::Door door(const Service& service) const;
    [[nodiscard]] bool overloaded(const Service& service) const { return door(service) != Admission::Door::open; }
    [[nodiscard]] bool returns_credit_early() const;
    [[nodiscard]] bool full() const;
    [[nodiscard]] bool turns_inputs_away() const {
        return lacks_disk_room_ || lane_.map->is_set_back(replica_.shard());
    }

    LaneContext& lane_;
    Replica& replica_;
    Buffer events_;                                         // Of the entry that is still open.
    Buffer draft_;                                          // The events of the entry before it, if that is a draft.
    EntryPacker packer_{lane_.tuning.least_compact_bytes};  // It may be reading `draft_`.
    WallTime draft_time_;
    Instant draft_due_;
    std::uint64_t event_count_ = 0;
    Generation lead_generation_ = 0;
    LogIndex led_from_{};
    Instant lead_ordered_at_;
    bool has_served_ = false;
    bool lacks_disk_room_ = false;
    std::optional<Service> service_;
    std::unique_ptr<Replicator> replicator_;
    // Messages and requests that came before the service began, and messages and probes that wait for room. Each
    // is behind its sender.
    Buffer deferred_;
    Ages deferred_ages_;  // Of its bytes.
    Ages entry_ages_;
    Fifo<std::pair<LogIndex, WallTime>> uncommitted_requests_;  // The entries that have any.
    TickAlarm tick_alarm_;
    TokenBuckets token_buckets_;
    Instant trim_at_;
    SlowCommits slow_commits_;
    std::pair<LogIndex, Instant> unsaved_commit_;  // An entry that was committed then, until it is saved.
    LogIndex last_at_trim_{};
    LogIndex awaited_{};  // The log's end at `served_at_`.
    Instant served_at_ = lane_.now;
    Instant makes_room_until_;  // Until then full disks are no outage, or they could never be freed.
    bool in_outage_ = false;    // As the log has it.
    bool timers_wait_ = false;  // Likewise. See event::FullDisks.
    Protocol protocol_ = 0;     // The log has at least that.
    BranchId branch_{};         // Likewise these two.
    std::uint64_t ids_above_ = 0;
    Instant next_commit_note_;
    std::optional<SplitWish> wish_;
    std::vector<BoxId> self_contained_;  // The members that have said so in this term.
    std::optional<Step> park_logged_;
    LogIndex divergence_logged_at_{};
    Fifo<Placing> placings_;
    std::vector<CutId> placed_cuts_;  // The latest. The node may have yet to reach them.
    InheritedDifferences inherited_differences_;
};

template <class Event>
void Primary::log(const Event& event, std::uint64_t count) {
    wire::put_frame<event::Any>(begin_events(count), event);
}

inline Buffer& Primary::begin_events(std::uint64_t count) {
    if (events_.size() >= lane_.tuning.entry_bytes) seal();
    lane_.figures.events_logged += count;
    event_count_ += count;
    return events_;
}

template <class Frame>
void Primary::defer(Endpoint from, const Frame& frame) {
    if (deferred_.size() > lane_.tuning.tail_that_slows) {
        TANDEM_RARE("too much deferred");
        ++lane_.figures.frames_dropped;
        return;
    }
    const std::size_t before = deferred_.size();
    wire::put(deferred_, from);
    wire::put_frame<Deferred>(deferred_, frame);
    deferred_ages_.add(deferred_.size() - before, lane_.now);
}

}  // namespace tandem
