// Everything that executing a shard's log builds up, and so everything that a snapshot holds.
#pragma once

#include <vector>

#include "runtime/all/broadcasts.hpp"
#include "runtime/all/roll_call.hpp"
#include "runtime/all/tables.hpp"
#include "runtime/consume/consumers.hpp"
#include "runtime/consume/doubtful_tail.hpp"
#include "runtime/consume/prompts.hpp"
#include "runtime/cut/cuts.hpp"
#include "runtime/cut/hold.hpp"
#include "runtime/deploy/deploys.hpp"
#include "runtime/execute/reruns.hpp"
#include "runtime/snapshot/digests.hpp"
#include "runtime/snapshot/levelling.hpp"
#include "runtime/split/splitting.hpp"
#include "runtime/state/caution.hpp"
#include "runtime/state/channels.hpp"
#include "runtime/state/displaced_inputs.hpp"
#include "runtime/state/endings.hpp"
#include "runtime/state/feeding.hpp"
#include "runtime/state/keys.hpp"
#include "runtime/state/last_records.hpp"
#include "runtime/state/process_table.hpp"
#include "runtime/state/producer_names.hpp"
#include "runtime/state/recent_batches.hpp"
#include "runtime/state/recent_blanks.hpp"
#include "runtime/state/recent_commands.hpp"
#include "runtime/state/recent_inputs.hpp"
#include "runtime/state/residency.hpp"
#include "runtime/state/respite.hpp"
#include "runtime/state/shown_states.hpp"
#include "runtime/state/subscriptions.hpp"
#include "runtime/state/timer_queue.hpp"

namespace tandem::runtime {

using Tally = from_node::Census::OfType;

// See execute/producer_deletion.hpp.
struct ProducerDeletion {
    ProducerId producer{};
    Walk walk;
    friend bool operator==(const ProducerDeletion&, const ProducerDeletion&) = default;
};

// What most events touch comes first, so that it shares cache lines. The small tables lie within it, so that they share
// a page: a cold node pays more for each page that it touches than for each line.
struct ShardState {
    ShardId id = 0;
    std::uint32_t last_active = 0;  // One more than the place of the process that ran last; zero once it is audited.
    Position position;
    WallTime now;
    WallTime next_sweep;
    Duration unserved{};
    Era era = 0;                        // Of the records that are emitted now.
    const Program* program = nullptr;   // Null until there is a module.
    const Program* prepared = nullptr;  // Set between a deploy's two steps.
    Protocol protocol = 0;              // Zero until the first entry has named one.
    bool has_cuts = false;              // Whether `cuts` is set, which lies in a cold cache line.
    std::unique_ptr<Hold> hold;         // Set from the start of a restore until the release.
    std::unique_ptr<Splitting> splitting;
    std::unique_ptr<Consumers> consumers;  // Null while there are none.
    std::unique_ptr<Broadcasts> broadcasts;
    std::unique_ptr<RollCall> roll_call;
    Caution caution;
    bool has_expiring = true;  // Some reply or record may yet expire. It only makes a primary ask for Ticks.
    Digests digests;
    Buffer local_letters;  // Frames of letter::Any, within a group. They are replayed and never logged.
    Outbox outbox;
    Walk sweep_walk;
    Names parked;
    Names awaiting_tick;  // Has every process that has a backlog, and perhaps others.

    boost::container::small_vector<Tally, 4> tallies;  // For each type that ever ran. The census fills in `parked`.
    Taken taken;
    RecentInputs recent_inputs;
    DisplacedInputs displaced_inputs;
    ProcessTable processes{&digests};
    TimerQueue timers{processes};
    Residency residency{*this};

    std::uint64_t random = 0;  // The term's seed.
    WallTime next_sampled_audit;
    Endings endings;
    LastRecords last_records;
    Keys keys;
    ProducerNames producer_names;
    Subscriptions subscriptions;
    std::vector<ModuleHash> ran;  // Every module that has been `program`.
    LatestDeploy latest_deploy;
    AllowedLosses losses;
    bool is_settling = false;  // After a restore: see cut/hold.hpp.
    bool was_restored = false;
    Names waited_at;  // Inputs or timers may wait for the mail of these. It only has a primary name them sooner.
    std::uint64_t killed_bytes = 0;  // Dropped since this copy last saved a base. Never affects execution.

    // From here to `seen_in_restore` is the tail of a snapshot's tables (snapshot/tables_tail.hpp).
    bool in_outage = false;  // Its primary can commit nothing, so no client can use what it keeps.
    bool has_full_disks = false;
    std::uint64_t bytes_on_full_disks = 0;  // Of the messages that it has handled since they filled.
    Respite respite;
    IdOffset id_offset = 0;    // Of the records that are emitted now. It changes only together with the era.
    Duration clock_stepped{};  // The sum of all its ClockSteps, and its ancestors'.
    LoggedBranches branches;
    CommittedMoment committed;
    Stamp moved_beyond = 0;        // Where the latest recovery put its doubtful records.
    std::vector<LogPause> pauses;  // Until it has a branch.
    std::vector<EarlierRun> earlier_runs;
    protocol_10::EarlyBroadcasts early_broadcasts;
    std::vector<HeldGroup> held_groups;  // By name.
    ShownStates shown_states;
    CallKeyBasis call_keys;
    Feeding feeding;

    // Deploys.
    std::vector<ComingDeploy> coming_deploys;
    std::optional<LatestCheck> latest_check;
    std::vector<Survey> surveys;
    std::optional<Survey> passed_survey;  // Of the states as the running module has them.
    std::vector<Rehearsed> rehearsed;
    Walk conversion;                 // Of the states to the running module.
    LogIndex states_tried_at{};      // At the end of this entry, every state was loaded on trial.
    std::uint64_t unfit_deploy = 0;  // The `began` of the latest request::PrepareIfFit that failed its check.

    // Producers and commands.
    std::vector<ProducerDeletion> deletions;
    RecentBatches batches;
    RecentBlanks blanks;
    ProducerExpiry producer_expiry;
    std::vector<ProducerPosition> positions;
    // Until it has a branch, and once it may have lost inputs: whose positions have been read since, sorted.
    std::optional<std::vector<wire::Fixed64>> position_readers;
    RecentCommands commands;
    std::vector<wire::Fixed64> table_changes;  // The ids of the latest, oldest first.

    // Consumers.
    std::vector<AcknowledgedParts> acknowledged_parts;
    std::vector<Prompt> prompts;
    Stamp read_through = 0;  // The latest that any consumer's reader has been told, without its count of restores.
    SharedPast shared_past;

    // Erasures, recoveries and restores.
    ErasureMark latest_erasure;
    std::optional<ErasureMark> latest_trace;  // The last entry that has put something erased back into a log.
    bool was_set_back = false;                // It, or an ancestor, has had its tables replaced after a recovery.
    bool has_restored_positions = false;
    Duration restored_clock_stepped{};                 // That of the shard whose processes a restore is loading.
    std::optional<std::uint16_t> restored_recoveries;  // As in item::Recoveries.
    SeenInRestore seen_in_restore;

    std::optional<Levelling> levelling;

    std::unique_ptr<Tables> tables;
    std::unique_ptr<Cuts> cuts;  // After the tables that it watches.

    [[nodiscard]] bool has_begun() const { return protocol != 0; }
    // For when states have changed in some other way than by their events.
    void forget_surveys() {
        surveys.clear();
        passed_survey.reset();
    }
    // The clock by which keys, replies and records expire. It stands still while no client could have used them.
    [[nodiscard]] WallTime served() const { return now - unserved; }
    // Moves `now` on, and lets nothing age meanwhile.
    void skip_to(WallTime time) {
        if (time <= now) return;
        unserved += time - now;
        now = time;
    }
    // They could fill what is left of the disks.
    [[nodiscard]] bool holds_timers() const { return has_full_disks || is_settling; }
    [[nodiscard]] bool holds_messages() const { return bytes_on_full_disks >= limits::message_bytes_on_full_disks; }
    // Whether there is any reason for Parked::Why::deploy.
    [[nodiscard]] bool puts_events_off() const { return expects_deploy() || holds_messages() || respite.lasts(); }
    [[nodiscard]] bool is_deleting_producers() const { return !deletions.empty(); }
    [[nodiscard]] bool expects_deploy() const { return !coming_deploys.empty(); }
    [[nodiscard]] bool awaits_sweep() const { return has_expiring || !keys.empty() || !endings.empty(); }
    Output& output_of(Process& process) const {
        if (!process.output) [[unlikely]]
            ensure(process.output).log = OutputLog(last_records.runs_of(process.name()));
        return *process.output;
    }
    // Null if the running module has no such type.
    [[nodiscard, gnu::always_inline]] const ProcessType* type_of(std::string_view process) const {
        return program == nullptr ? nullptr : program->type_of(process);
    }
    [[nodiscard]] Retention retention_of(std::string_view process) const {
        const ProcessType* const type = type_of(process);
        return type == nullptr ? Retention{} : type->retention;
    }
    // Before this served time, no sweep changes a process that can rest.
    [[nodiscard]] WallTime next_expiry_of(const Process& process) const {
        if (!process.instance && process.has_log()) return {};  // Its lines age by another clock.
        if (process.ties && process.ties->awaits_sweep()) return {};
        const WallTime of_replies = process.producers.next_expiry();
        if (!process.output) return of_replies;
        return std::min(of_replies, process.output->log.next_expiry(retention_of(process.name()), !process.instance));
    }
};

}  // namespace tandem::runtime
