// The inside of a NodeCore: its shards take turns at their orders, so that none holds up the others for long.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "base/rare.hpp"
#include "runtime/copy.hpp"
#include "runtime/node_core.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/snapshot/snapshotter.hpp"
#include "runtime/split/split_advisor.hpp"
#include "runtime/work_order.hpp"

namespace tandem {

class NodeCore::Shards {
public:
    explicit Shards(const NodeOptions& options)
        : workspace_(options),
          shelf_(options.shelf),
          on_task_(options.on_task),
          simulated_time_(options.simulated_time),
          snapshot_options_(options.snapshots),
          split_options_(options.splits) {
        split_options_.first_shard_count = options.shard_count;
    }

    std::size_t receive(ByteView frames, Buffer& out) {
        begin_round();
        prefetch_bytes(this, sizeof *this);
        if (records().has_any_on_disk()) prefetch_from_disk(frames);
        if (slots_.size() > 1) prefetch_short_entries(frames);
        const ByteView rest =
            wire::for_each_frame<to_node::Any>(frames, [&](const auto& order) { this->obey_or_queue(order, out); });
        reports_.flush(out);
        return frames.size() - rest.size();
    }

    void work(Buffer& out) {
        begin_round();
        const Rank first = first_waiting_rank();
        const bool has_background_a_turn = order_.begin_round(first);
        if (!loading_.empty()) load_next_piece(has_background_a_turn, out);
        is_wiping_ = is_wiping_ && (!has_background_a_turn || records().wipe_a_free_page());
        for (std::size_t left = waiting_.size(); left != 0 && round_time_ < longest_round; --left) {
            const ShardId shard = waiting_.front();
            waiting_.pop_front();
            Slot& slot = slots_[shard];
            const bool has_turn = slot.rank() == Rank::background ? has_background_a_turn : rank_by_now(slot) <= first;
            if (!has_turn || !work_off(slot, out)) waiting_.push_back(shard);
        }
        if (has_background_a_turn) {
            for (const ShardId shard : std::vector(snapshotting_.begin(), snapshotting_.end()))
                write_piece(slots_[shard], out);
            if (!querying_.empty()) work_on_a_query();
        }
        reports_.flush(out);
    }

    [[nodiscard]] bool has_backlog() const {
        return !waiting_.empty() || !loading_.empty() || !snapshotting_.empty() || !querying_.empty() || is_wiping_;
    }
    [[nodiscard]] bool leads_any() const {
        return std::ranges::any_of(slots_,
                                   [](const auto& each) { return each.second.copy && each.second.copy->is_leading(); });
    }
    bool take_dropped() {
        const auto has_fallen = [](std::uint64_t& most, std::uint64_t bytes, unsigned part) {
            most = std::max(most, bytes);
            if (most <= bytes + bytes / part + 4 * runtime::limits::mib) return false;
            most = bytes;
            return true;
        };
        // Processes that come to rest leave holes, which are too small for the runs that they fill.
        const bool have_many_rested = has_fallen(most_awake_, records().memory().awake, 8);
        const bool has_shrunk = has_fallen(most_resident_, records().memory().resident(), 4) || have_many_rested;
        return std::exchange(workspace_.has_freed_much, false) || has_shrunk;
    }
    [[nodiscard]] const Activity& activity() const { return workspace_.activity; }
    [[nodiscard]] runtime::RecordStore& records() { return workspace_.records; }

private:
    using Rank = runtime::WorkOrder::Rank;

    // Steps and entries that one shard may take before the others get their turn.
    static constexpr std::int64_t fair_share = 256;
    // A backup that has the node to itself holds up nobody, so its usual replay need not be copied into a queue.
    static constexpr std::int64_t lone_share = 4096;
    // An entry's time counts as one more step for each of these, so that slow handlers end a turn too.
    static constexpr Duration time_per_step{100};
    // Then the other shards wait too, so that the node's outputs leave and it hears of new entries.
    static constexpr Duration longest_round{50'000};

    static ShardId shard_in(const to_node::Execute& execute) { return wire::Reader(execute.entry).get<ShardId>(); }

    static ShardId shard_in(const auto& order) { return order.shard; }

    static work::Task task_of(const to_node::Execute& execute, const runtime::Copy& copy) {
        if (copy.is_leading()) return work::Task::leading;
        return execute.is_replay ? work::Task::replaying : work::Task::following;
    }

    // The copy that a patch mends. Both are empty for any other load.
    struct Earlier {
        std::unique_ptr<runtime::Copy> copy;
        std::optional<runtime::Remains> remains;
    };

    struct Loading {
        Loading(const to_node::Load& load, NodeShelf* shelf, runtime::Workspace& workspace, runtime::Reports& reports,
                Earlier earlier)
            : shelved(load.snapshot),
              earlier(std::move(earlier)),
              bytes(shelved.size == 0 ? nullptr : shelf->map(shelved)),
              copy(std::make_unique<runtime::Copy>(load, workspace, reports)),
              loader(copy->state(), snapshot(), workspace, this->earlier.remains ? &*this->earlier.remains : nullptr) {}

        [[nodiscard]] ByteView snapshot() const { return {bytes.get(), shelved.size}; }

        Shelved shelved;
        Earlier earlier;
        std::shared_ptr<const char> bytes;
        std::unique_ptr<runtime::Copy> copy;
        runtime::SnapshotLoader loader;
    };

    struct Slot {
        std::unique_ptr<Loading> loading;     // The shard's further orders wait for it.
        std::unique_ptr<runtime::Copy> copy;  // Null before a Load and after a Drop.
        std::uint64_t round = 0;              // In which `share_left` was last topped up.
        std::int64_t share_left = 0;
        Duration unsaved_work{};  // Spent on entries since a snapshot was last saved or said to be due.
        Buffer backlog;           // Frames of to_node::Any.
        std::unique_ptr<runtime::Snapshotter> snapshotter;  // Null unless the copy is running.
        to_node::TakeSnapshot snapshot_order;               // The latest.
        bool is_snapshot_postponed = false;                 // Until a split's event::Release.
        bool is_querying = false;                           // It is in `querying_`.
        runtime::SplitAdvisor split_advisor;
        // By the last orders that came, since a Lead makes all before it urgent.
        bool is_to_lead = false;
        bool is_replaying = false;
        Duration waits_since{};  // While it has a backlog, by the clock of `order_`.

        [[nodiscard]] Rank rank() const {
            if (is_to_lead) return Rank::leading;
            return is_replaying || loading ? Rank::background : Rank::following;
        }
        [[nodiscard]] bool has_query_work() const {
            return copy && copy->is_leading() && !copy->is_stopped() && runtime::Cuts::has_query_work(copy->state());
        }
        void foresee(const to_node::Execute& execute) { is_replaying = execute.is_replay; }
        void foresee(const to_node::Lead& /*lead*/) { is_to_lead = true; }
        void foresee(const to_node::Follow& /*follow*/) { is_to_lead = false; }
        void foresee(const to_node::Drop& /*drop*/) { is_to_lead = false; }
        void foresee(const auto& /*order*/) {}
    };

    [[nodiscard]] Rank rank_by_now(const Slot& slot) const { return order_.rank_by_now(slot.rank(), slot.waits_since); }
    [[nodiscard]] Rank first_waiting_rank() const {
        Rank first = Rank::background;
        for (const ShardId shard : waiting_) first = std::min(first, rank_by_now(slots_.at(shard)));
        return first;
    }

    Duration time_entry() {
        const Duration took = now() - entry_began_ + (simulated_time_ ? simulated_time_(entry_bytes_) : Duration{});
        order_.note_work(entry_rank_, took);
        return took;
    }

    void prefetch_from_disk(ByteView frames) {
        constexpr std::size_t most_bytes = 128 * runtime::limits::kib;  // A few thousand events.
        const auto aim = [&](const to_node::Execute& execute) {
            const auto entry = wire::Reader(execute.entry).get<Entry>();
            const auto slot = slots_.find(entry.shard);
            if (slot == slots_.end() || !slot->second.copy || !slot->second.backlog.empty()) return;
            if (const std::optional<ByteView> events = unpack_events(entry.events, workspace_.events))
                workspace_.worklist.fetch_from_disk(slot->second.copy->state(), *events);
        };
        wire::for_each_frame<to_node::Any>(frames.substr(0, most_bytes), wire::Overloaded{aim, [](const auto&) {}});
    }

    void prefetch_short_entries(ByteView frames) {
        constexpr std::size_t most_bytes = 2048;
        const auto aim = [&](const to_node::Execute& execute) {
            auto entry = wire::Reader(execute.entry).get<Entry>();
            take_preface(entry.events);
            const auto slot = slots_.find(entry.shard);
            if (slot == slots_.end() || !slot->second.copy) return;
            slot->second.copy->prefetch_head();
            workspace_.worklist.fetch_slots(slot->second.copy->state(), entry.events);
        };
        wire::for_each_frame<to_node::Any>(frames.substr(0, most_bytes), wire::Overloaded{aim, [](const auto&) {}});
        workspace_.worklist.fetch_states();
    }

    // The child's next entry needs the half, however many of the parent's wait.
    void obey_or_queue(const to_node::Bequeath& order, Buffer& out) { obey(slots_[order.shard], order, out); }
    void obey_or_queue(const auto& order, Buffer& out) {
        const ShardId shard = shard_in(order);
        Slot& slot = slots_[shard];
        slot.foresee(order);
        if (slot.backlog.empty() && has_share(slot) && slot.rank() <= first_waiting_rank())
            return obey(slot, order, out);
        TANDEM_RARE("a shard's orders wait for its turn");
        if (slot.backlog.empty()) {
            waiting_.push_back(shard);
            slot.waits_since = order_.clock();
        }
        wire::put_frame<to_node::Any>(slot.backlog, order);
    }

    void begin_round() {
        ++round_;
        round_time_ = {};
        if (workspace_.programs.may_have_idle_code()) [[unlikely]]
            unload_idle_code();
    }

    void unload_idle_code() {
        std::set<const runtime::Program*> in_use;
        for (const auto& [shard, slot] : slots_) {
            const auto note = [&](const std::unique_ptr<runtime::Copy>& copy) {
                if (copy) in_use.insert({copy->state().program, copy->state().prepared});
            };
            note(slot.loading ? slot.loading->copy : slot.copy);
            if (slot.loading) note(slot.loading->earlier.copy);
        }
        const auto is_in_use = [&](const runtime::Program& program) { return in_use.contains(&program); };
        workspace_.table_values.keep_initial_values_of(is_in_use);
        workspace_.programs.unload_idle_code(is_in_use);
    }

    // False if some of its backlog is left.
    bool work_off(Slot& slot, Buffer& out) {
        const auto obey_order = [&](const auto& order) { this->obey(slot, order, out); };
        wire::Reader orders(slot.backlog.view());
        while (!orders.done() && has_share(slot)) wire::read_frame<to_node::Any>(orders, obey_order);
        slot.backlog.consume(slot.backlog.size() - orders.rest().size());
        if (slot.backlog.empty()) slot.backlog = Buffer();
        return slot.backlog.empty();
    }

    bool has_share(Slot& slot) const {
        if (slot.loading || round_time_ >= longest_round) return false;
        if (std::exchange(slot.round, round_) != round_) {
            const bool is_lone_backup = slots_.size() == 1 && slot.copy && !slot.copy->is_leading();
            slot.share_left = is_lone_backup ? lone_share : fair_share;
        }
        return slot.share_left > 0;
    }

    void obey(Slot& slot, const to_node::Execute& execute, Buffer& out) {
        if (!slot.copy) return;
        on_task_(task_of(execute, *slot.copy));
        slot.copy->prefetch_head();
        entry_began_ = now();
        entry_bytes_ = execute.entry.size();
        entry_rank_ = slot.rank();
        // A malformed entry decodes as index zero, which the copy reports as out of order.
        slot.share_left -=
            1 + slot.copy->execute(wire::decode<Entry>(execute.entry).value_or(Entry{}), execute.transcript, out);
        if (slot.copy->is_stopped()) return stop_snapshots(slot, out);
        if (slot.copy->take_new_places()) renew_snapshotter(slot, out);
        if (slot.is_snapshot_postponed) begin_snapshot(slot, out);
        if (slot.snapshotter->is_waiting() && slot.snapshotter->try_to_begin_again()) report_waiting(slot, out);
        slot.snapshotter->after_entry();
        if (slot.has_query_work() && !std::exchange(slot.is_querying, true)) querying_.push_back(slot.copy->state().id);
        if (records().memory().resident() > records().budget()) press_next_shard(slot.copy->state().now);
        const Duration work = now() - entry_began_;
        slot.share_left -= work / time_per_step;
        round_time_ += work;
        advise_on_splitting(slot, work, out);
        slot.unsaved_work += work;
        const bool is_long = slot.unsaved_work >= snapshot_options_.longest_replay &&
                             slot.unsaved_work >= slot.snapshotter->longest_replay();
        if (!is_long && !slot.snapshotter->take_news_of_shrinking()) return;
        slot.unsaved_work = {};
        reports_.put(out, from_node::SnapshotDue{slot.copy->state().id, slot.copy->generation()});
    }
    static void obey(Slot& slot, const to_node::Lead& lead, Buffer& out) {
        if (slot.copy) slot.copy->lead(lead.generation, out);
    }
    static void obey(Slot& slot, const to_node::Park& order, Buffer& /*out*/) {
        if (slot.copy) slot.copy->expect(order.park);
    }
    static void obey(Slot& slot, const to_node::Follow& /*follow*/, Buffer& /*out*/) {
        if (slot.copy) slot.copy->follow();
    }
    static void obey(Slot& slot, const to_node::Bequeath& order, Buffer& /*out*/) {
        if (slot.copy) slot.copy->bequeath(order);
    }
    void obey(Slot& slot, const to_node::Drop& order, Buffer& out) {
        workspace_.has_freed_much |= slot.copy != nullptr;
        workspace_.bequeathed.erase(order.shard);
        drop(slot, out);
    }

    // An idle shard has no entry in which to put its processes to rest.
    void press_next_shard(WallTime time) {
        auto next = slots_.find(last_pressed_);
        if (next == slots_.end() || ++next == slots_.end()) next = slots_.begin();
        last_pressed_ = next->first;
        if (const auto& copy = next->second.copy; copy && !copy->is_stopped())
            copy->state().residency.give_up_memory(records(), time);
    }

    // One piece for all the shards, so that an entry never waits for more.
    void work_on_a_query() {
        const ShardId shard = querying_.front();
        querying_.pop_front();
        Slot& slot = slots_[shard];
        slot.is_querying = slot.has_query_work();
        if (!slot.is_querying) return;
        on_task_(work::Task::saving);
        runtime::Cuts::work_on_queries(slot.copy->state());
        querying_.push_back(shard);
    }

    [[nodiscard]] Instant now() const {
        return snapshot_options_.clock == nullptr ? Instant{} : snapshot_options_.clock();
    }

    void advise_on_splitting(Slot& slot, Duration work, Buffer& out) {
        const runtime::ShardState& state = slot.copy->state();
        if (const auto wish = slot.split_advisor.advise(state, work, slot.copy->is_leading(), split_options_))
            reports_.put(out, from_node::WantsSplit{state.id, slot.copy->generation(), *wish});
    }

    void drop(Slot& slot, Buffer& out) {
        stop_snapshots(slot, out);
        slot.copy.reset();
        slot.unsaved_work = {};
        wipe_what_was_dropped();
    }

    void wipe_what_was_dropped() {
        workspace_.spill.wipe_free_pages();
        is_wiping_ = records().memory().on_disk != 0;
    }

    // These are in node_snapshots.cpp.
    void obey(Slot& slot, const to_node::Load& load, Buffer& out);
    void obey(Slot& slot, const to_node::ListChanges& order, Buffer& out);
    void obey(Slot& slot, const to_node::TakeSnapshot& take, Buffer& out);
    Earlier set_aside(Slot& slot, LogIndex after, Buffer& out);
    void load_next_piece(bool has_background_a_turn, Buffer& out);
    bool load_piece(Slot& slot, Buffer& out);
    void begin_snapshot(Slot& slot, Buffer& out);
    void renew_snapshotter(Slot& slot, Buffer& out);
    void write_piece(Slot& slot, Buffer& out);
    void report_waiting(const Slot& slot, Buffer& out);
    void return_bin(Slot& slot, Buffer& out);
    void stop_snapshots(Slot& slot, Buffer& out);

    runtime::Workspace workspace_;  // Before the copies, whose processes need its modules to the end.
    NodeShelf* shelf_;
    std::function<void(work::Task)> on_task_;
    std::function<Duration(std::size_t)> simulated_time_;
    SnapshotOptions snapshot_options_;
    SplitOptions split_options_;
    runtime::Reports reports_{[this] { return time_entry(); }};
    runtime::WorkOrder order_;
    Instant entry_began_;  // These three are of the entry that is running.
    std::size_t entry_bytes_ = 0;
    Rank entry_rank_ = Rank::leading;
    std::uint64_t round_ = 0;
    boost::unordered_flat_map<ShardId, Slot> slots_;
    Duration round_time_{};        // That its entries have taken.
    std::deque<ShardId> waiting_;  // Those with a backlog, in the order of their turns.
    std::deque<ShardId> loading_;
    std::deque<ShardId> querying_;
    std::set<ShardId> snapshotting_;
    bool is_wiping_ = false;  // The pages of a dropped shard, whose processes may be erased elsewhere.
    ShardId last_pressed_ = 0;
    std::uint64_t most_awake_ = 0;
    std::uint64_t most_resident_ = 0;  // Both since memory was last given back.
};

}  // namespace tandem
