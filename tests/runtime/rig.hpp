// A stand-in for the hosts, stepped by hand. It feeds each entry to a primary node and a backup node, carries sends
// between shards, logs ticks, notes and confirmations, and parks after a fault.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/heap_shelf.hpp"
#include "protocol/input_notes.hpp"
#include "runtime/workers.hpp"

namespace tandem::rig {

inline constexpr std::uint32_t shard_count = 4;

// The nth name of that type on that shard.
std::string name_on(ShardId shard, int nth = 0, std::string_view type = "w");

class Rig {
public:
    struct Heard {
        std::uint64_t id = 0;
        bool acknowledges = false;
        std::string payload;
    };
    struct Shard {
        Position position;
        Position snapshot_position;
        std::string snapshot;
        std::vector<std::string> entries;             // Since the snapshot.
        std::map<LogIndex, std::string> transcripts;  // Of those entries, as soon as the primary has run them.
        std::vector<event::Park> parks;
        std::optional<WallTime> wake;
        WallTime latest_wake;
        std::string agenda;
        std::map<std::pair<SendNumber, ShardId>, std::string> undelivered;  // By number and receiver.
        SendNumber last_sent = 0;
        std::map<ShardId, SendNumber> last_sent_to;
        bool needs_confirmation = false;
        std::map<ShardId, SendNumber> taken;
        std::vector<from_node::Census::OfType> census;
        std::uint64_t ended_names_bytes = 0;
        WallTime clock_moved_to;  // A host dates no later entry before this.
        std::size_t sends_when_leading = 0;
    };

    explicit Rig(ModuleHash first_module = first_version, Protocol protocol = newest_protocol);

    // Logs the request and whatever follows from it at once. Returns its first answer, which lasts as long as the rig.
    template <class Request>
    answer::Any ask(ShardId shard, const Request& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        return ask_encoded(shard, payload.view());
    }
    template <class Request>
    answer::Any ask(const Request& request) {
        return ask(first_shard_of(request.process, shard_count), request);
    }
    answer::Any ask(const request::Input& input, const InputNotes& notes);
    answer::Any ask_encoded(ShardId shard, ByteView payload);

    // Under a new idempotency key.
    template <class Message>
    answer::Any input(std::string_view process, const Message& message) {
        return ask(request::Input{process, fresh_key(), 0, encode_message(message)});
    }
    answer::Any run(std::string_view process, std::vector<Action> actions) {
        return input(process, Script{std::move(actions)});
    }
    ProducerId fresh_key() { return producer_id(std::to_string(++last_key_)); }

    template <class State = Worker>
    State state(std::string_view process) {
        State state;
        if (!decode_value(std::get<answer::State>(ask(request::Read{process})).state, state)) {
            throw std::runtime_error("the state is of another type");
        }
        return state;
    }
    ProcessSummary summary(std::string_view process);
    std::vector<Report> records(std::string_view process);
    [[nodiscard]] std::uint64_t last_id() const { return last_id_; }
    [[nodiscard]] std::vector<answer::Any> answers_to(std::uint64_t id) const;

    // In steps of 100 ms, each with at most one tick for each shard.
    void pass(Duration time, Duration step = std::chrono::milliseconds(100));
    // With no entry, as in a blackout or a step of the clock.
    void jump(Duration time) { now += time; }
    // As `pass`, but in steps as long as an idle shard's, so that a day is quick.
    void serve(Duration time) { pass(time, std::chrono::seconds(31)); }
    void tick(ShardId shard) {
        shards[shard].wake.reset();
        log(shard, event::Tick{shards[shard].agenda});
    }
    // Ticks until no shard asks for more. The clock stands still, but for the rests between slow rounds.
    void work_off();
    // Logs one entry, and nothing that follows from it.
    void append(ShardId id, ByteView events);
    template <class Event>
    void log(ShardId shard, const Event& event, int times_in_entry = 1) {
        Buffer events;
        for (; times_in_entry > 0; --times_in_entry) wire::put_frame<event::Any>(events, event);
        append(shard, events.view());
        settle();
    }

    // The backup's snapshot replaces the backup, and is where any replay begins.
    void reload_backup(ShardId id);
    void fail_over();
    // The shard loses its log after this entry, as in a restore, and goes on in a new epoch.
    void go_back_to(ShardId id, LogIndex index);
    // Lets one parcel through, though its receiver is stopped.
    void leak_one_parcel();
    // Both copies are loaded again and replay the log, as after a power cut.
    void restart(ShardId id);
    std::string snapshot_of(ShardId shard, bool primary);
    // Ends every snapshot in pieces, and checks it.
    void finish_snapshots();

    WallTime now{std::chrono::hours(500'000)};
    std::set<ShardId> stopped;  // These take no messages.
    std::vector<Shard> shards{shard_count};
    std::deque<Heard> heard;
    std::vector<std::string> faults;
    std::vector<std::string> divergences;
    std::size_t wakes = 0;
    std::size_t notes = 0;
    bool drops_notes = false;
    std::shared_ptr<HeapSpillFile> spill_file = std::make_shared<HeapSpillFile>();  // Of the first backup.
    std::shared_ptr<HeapSpillFile> cold_file = std::make_shared<HeapSpillFile>();

private:
    // All along, the backup saves snapshots in tiny pieces between its entries, and increments where it may. Each must
    // load as the state that the backup had when it began, so every story also tests that no change goes unnoticed.
    struct Saved {
        Position position;
        std::string layers;
        BinPtr bin;  // Set while one is being taken.
        std::string expected;
        std::size_t entries_to_wait = 0;
    };

    void keep_saving(ShardId id);
    void check_saved(const from_node::Snapshot& snapshot);
    void work(NodeCore& node);
    template <class Order>
    void order(NodeCore& node, const Order& order);
    void hear(ByteView reports, bool from_primary);
    void take_outputs(ShardId from, ByteView outputs);
    void execute(NodeCore& node, ByteView entry);
    void begin_epoch(ShardId shard);
    void replay(ShardId id);
    void park_after_faults(ShardId id);
    bool deliver_one();
    void confirm(ShardId id);
    void settle();

    Protocol protocol_;
    HeapShelf shelf_;
    std::unique_ptr<NodeCore> primary_;
    std::unique_ptr<NodeCore> backup_;
    std::deque<std::pair<ShardId, std::string>> proposals_;
    std::optional<std::pair<ShardId, event::Park>> fault_;
    std::string last_snapshot_;
    std::vector<Saved> saved_{shard_count};
    std::uint64_t last_id_ = 0;
    std::uint64_t last_key_ = 1'000'000;
};

// What a fresh node gives as a whole snapshot once it has loaded that one.
std::string loaded_and_saved(ShardId shard, ByteView snapshot);

std::vector<Report> reports_in(ByteView records);

template <class Answer>
bool is(const answer::Any& answer) {
    return std::holds_alternative<Answer>(answer);
}

}  // namespace tandem::rig
