// One shard on five lanes, stepped by hand: packets, syncs and time move only when a test says so.
// Its node answers each request with an acknowledgement and a record, so that tests can watch the gate.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/map/shard_edits.hpp"
#include "protocol/gateway_frames.hpp"
#include "protocol/heap_shelf.hpp"
#include "protocol/requests.hpp"
#include "replication/lane.hpp"

namespace tandem::stepped {

class Box final : public Ports, public Store {
public:
    explicit Box(BoxId id) : id_(id) { restart(); }

    // All but the disk is lost.
    void restart() {
        lane = std::make_unique<Lane>(Endpoint{id_, 0}, 1, *this, *this);
        inbox.clear();
        orders_.clear();
        unsynced_.clear();
        saved_.clear();
        reads_.clear();
        state.clear();
    }

    Buffer& peer_outbox(Endpoint peer, Traffic /*traffic*/) override { return outboxes[peer.box]; }
    bool is_congested(Endpoint /*peer*/) override { return congested; }
    std::size_t undelivered_bytes(Endpoint /*peer*/) override { return 0; }
    bool is_losing_packets(Endpoint /*peer*/) override { return false; }
    void ping(BoxId box, Instant stamp) override { pings[box] = stamp; }
    Instant answered_ping(BoxId box) override { return pongs[box]; }
    Buffer& node_outbox(NodeId /*node*/) override { return orders_; }
    Buffer& gateway_outbox() override { return to_gateway_; }
    Shelf& shelf() override { return bins; }
    Spill& spill() override { return spilled; }
    std::uint64_t random_seed() override { return ++seeds_; }

    WriteNumber append(ShardId /*shard*/, Position /*position*/, ByteView entry) override {
        unsynced_ += entry;
        return writes_ + 1;
    }
    void save_snapshot(ShardId /*shard*/, Position position, BinPtr state) override {
        disk.snapshot_position = position;
        disk.snapshot = state->view();
        disk.bin = state;
        saved_.push_back(position);
    }
    void read(ShardId /*shard*/, std::uint64_t ticket) override { reads_.push_back(ticket); }
    void drop(ShardId /*shard*/) override { disk = {}; }

    void turn(Instant now) {
        lane->begin_turn(now, {WallTime{now.time_since_epoch()}});
        if (map) lane->on_map(std::exchange(map, nullptr));
        if (!disk_stuck) complete_disk_work();
        for (; !inbox.empty(); inbox.pop_front())
            lane->on_packet({inbox.front().first, 0}, inbox.front().second, Traffic::log);
        if (!node_stuck) run_node();
        lane->on_gateway_frames(std::exchange(requests, {}).view());
        lane->end_turn(entries);
        if (auto report = lane->take_report()) petitions = report->petitions;
        const auto hear = [&](const to_gateway::Answer& answer) { heard.emplace_back(answer.payload); };
        wire::for_each_frame<to_gateway::Any>(
            std::exchange(to_gateway_, {}).view(),
            wire::Overloaded{hear, [&](const to_gateway::Answers& answers) { answers.for_each(hear); },
                             [](const auto&) {}});
    }

    // As its node would.
    void tell_lane(auto report) const {
        report.generation = generation_;
        Buffer frame;
        wire::put_frame<from_node::Any>(frame, report);
        lane->on_node_frames(frame.view());
    }
    void ask_for_tick(WallTime at, WallTime latest, ByteView agenda) const {
        tell_lane(from_node::Wake{0, 0, at, agenda, latest});
    }

    HeapShelf bins;
    Spill spilled;
    std::unique_ptr<Lane> lane;
    MapPtr map;
    Holdings disk;
    bool disk_stuck = false;
    bool saves_stuck = false;
    bool node_stuck = false;
    bool transcribes = false;     // The node reports a transcript of each request, and also sends its shard a parcel.
    std::string next_transcript;  // Those after it are empty.
    bool turns_away = false;      // The node answers each request with Busy.
    bool congested = false;
    Lane::Entries entries = Lane::Entries::close;
    std::map<BoxId, Buffer> outboxes;
    std::deque<std::pair<BoxId, std::string>> inbox;
    std::map<BoxId, Instant> pings;
    std::map<BoxId, Instant> pongs;
    bool lane_is_busy = false;  // It takes no turns, but its box answers pings.
    Buffer requests;
    std::vector<Petition> petitions;
    std::vector<std::string> heard;  // By this box's gateway.
    std::string state;               // Of the node: every request so far.

private:
    void complete_disk_work() {
        disk.entries += std::exchange(unsynced_, {});
        lane->on_synced(++writes_);
        for (const std::uint64_t ticket : std::exchange(reads_, {})) {
            Holdings found = disk;
            found.bin = shelf().shelve(disk.snapshot);  // The disk may have come from another box.
            lane->on_read(0, ticket, found);
        }
        if (saves_stuck) return;
        for (const Position position : std::exchange(saved_, {})) lane->on_snapshot_saved(0, position);
    }

    void run_node() {
        Buffer reports;
        const auto report = [&](const auto& frame) { wire::put_frame<from_node::Any>(reports, frame); };
        wire::for_each_frame<to_node::Any>(
            std::exchange(orders_, {}).view(),
            wire::Overloaded{
                [&](const to_node::Load& load) {
                    state.clear();
                    if (load.snapshot.size != 0) state.assign(bins.map(load.snapshot).get(), load.snapshot.size);
                    position_ = load.position;
                    generation_ = load.generation;
                },
                [&](const to_node::Lead& lead) {
                    generation_ = lead.generation;
                    report(from_node::Leading{0, generation_});
                },
                [&](const to_node::Execute& execute) {
                    Buffer made;
                    const Buffer outputs = run(wire::Reader(execute.entry).get<Entry>());
                    if (transcribes && !outputs.empty() && !execute.transcript)
                        wire::put(made, Transcript{position_.index, std::exchange(next_transcript, {})});
                    report(from_node::Executed{0, generation_, position_.index, outputs.view(), made.view()});
                },
                [&](const to_node::TakeSnapshot& take) {
                    const Shelved saved = bins.write(take.bin, [&](Buffer& bytes) { bytes.append(state); });
                    // Its one process always changes, so a patch has it all.
                    const Position extends = take.patches.empty() ? Position{} : position_;
                    report(from_node::Snapshot{0, generation_, position_, saved, extends});
                },
                [&](const to_node::ListChanges& list) {
                    report(from_node::Changes{0, list.generation, "all"});
                },
                [](const auto&) {}});
        lane->on_node_frames(reports.view());
    }

    Buffer run(const Entry& entry) {
        position_ = entry.position;
        Buffer outputs;
        const auto answer = [&](const event::Request& request) {
            if (turns_away) {
                Buffer busy;
                wire::put_frame<answer::Any>(busy, answer::Busy{});
                return wire::put_frame<output::Any>(outputs,
                                                    output::Answer{request.origin, request.id, false, busy.view()});
            }
            state += request.payload;
            wire::put_frame<output::Any>(outputs, output::Answer{request.origin, request.id, false, "record " + state});
            wire::put_frame<output::Any>(outputs, output::Answer{request.origin, request.id, true, "saved " + state});
            if (transcribes) wire::put_frame<output::Any>(outputs, output::Send{0, state.size(), "letter"});
        };
        ByteView events = entry.events;
        take_preface(events);
        wire::for_each_frame<event::Any>(events, wire::Overloaded{answer, [](const auto&) {}});
        return outputs;
    }

    BoxId id_;
    Buffer orders_;
    Buffer to_gateway_;
    std::string unsynced_;
    WriteNumber writes_ = 0;
    std::uint64_t seeds_ = 0;
    std::vector<Position> saved_;
    std::vector<std::uint64_t> reads_;
    Position position_;
    Generation generation_ = 0;
};

class Shard {
public:
    static constexpr BoxId box_count = 5;

    // Box 0 leads.
    explicit Shard(const std::vector<BoxId>& members = {0, 1, 2, 3}) {
        for (BoxId id = 0; id < box_count; ++id) boxes.emplace_back(id);
        map_.boxes.assign(box_count, {.state = BoxState::up});
        map_.shards.resize(1);
        line_up(members);
        run();
    }

    [[nodiscard]] ShardPlan& plan() { return map_.shards[0]; }
    [[nodiscard]] Instant now() const { return now_; }
    [[nodiscard]] bool leads(BoxId box) const { return boxes[box].lane->term_led(0).has_value(); }

    // Opens an epoch. Boxes that are cut off hear nothing of it.
    void line_up(const std::vector<BoxId>& ids) {
        Members members;
        for (const BoxId id : ids) members.push_back(plan().find(id) != nullptr ? *plan().find(id) : Member{id});
        open_epoch(plan(), members, {});
        publish();
    }
    void add_unplaced_shard() {
        map_.shards.emplace_back();
        publish();
    }
    void speak(Protocol protocol) {
        map_.protocol = protocol;
        publish();
    }
    void set_back() {
        map_.later.set_back.push_back({});
        publish();
    }
    void publish() {
        ++map_.version;
        for (BoxId id = 0; id < box_count; ++id) {
            if (!cut_off.contains(id)) boxes[id].map = std::make_shared<const Map>(map_);
        }
    }
    // Records what the boxes ask for, as the coordinator would.
    void grant_petitions() {
        for (const Box& box : boxes) {
            for (const Petition& petition : box.petitions) {
                if (!petition.is_lost) record(plan(), petition);
            }
        }
        publish();
    }

    void submit(BoxId through, ByteView text) {
        wire::put_frame<from_gateway::Any>(boxes[through].requests, from_gateway::Request{0, 1, text});
    }

    // Half a second is enough for every probe and retry, and too short for a home box to be handed the lead.
    void run(int milliseconds = 500) {
        for (int turn = 0; turn < milliseconds / 5; ++turn) {
            now_ += Duration{5000};
            for (BoxId id = 0; id < box_count; ++id) step(id);
        }
    }
    // One box's turn, with no time passing.
    void step(BoxId id) {
        if (!boxes[id].lane_is_busy) boxes[id].turn(now_);
        for (const auto& [to, stamp] : std::exchange(boxes[id].pings, {})) {
            if (passes(id, to) && passes(to, id)) boxes[id].pongs[to] = stamp;
        }
        for (const auto& [to, packet] : std::exchange(boxes[id].outboxes, {})) {
            if (passes(id, to)) boxes[to].inbox.emplace_back(id, packet.view());
        }
    }

    std::deque<Box> boxes;
    std::set<BoxId> cut_off;
    std::set<std::pair<BoxId, BoxId>> cuts;  // From, to.

private:
    [[nodiscard]] bool passes(BoxId from, BoxId to) const {
        return !cut_off.contains(from) && !cut_off.contains(to) && !cuts.contains({from, to});
    }

    Map map_;
    Instant now_{std::chrono::hours(1)};
};

inline constexpr BoxId outsider = 4;

// What the outsider's gateway hears of one more request.
inline std::vector<std::string> answers_to(Shard& shard, ByteView text, int milliseconds = 500) {
    shard.boxes[outsider].heard.clear();
    shard.submit(outsider, text);
    shard.run(milliseconds);
    return shard.boxes[outsider].heard;
}

// Takes the frames of that kind out of what waits for the box.
template <class Kind>
std::vector<std::pair<BoxId, std::string>> withhold(Box& box) {
    std::vector<std::pair<BoxId, std::string>> withheld;
    for (auto& [from, packet] : box.inbox) {
        Buffer taken;
        Buffer rest;
        wire::for_each_frame<peer::Any>(packet, [&]<class Frame>(const Frame& frame) {
            wire::put_frame<peer::Any>(std::is_same_v<Frame, Kind> ? taken : rest, frame);
        });
        if (!taken.empty()) withheld.emplace_back(from, taken.view());
        packet = rest.view();
    }
    return withheld;
}

inline std::uint64_t bytes_copied(Shard& shard, BoxId box) {
    return shard.boxes[box].lane->take_figures().bytes_copied;
}

inline bool is_lost(const Shard& shard) {
    return std::ranges::any_of(shard.boxes, [](const Box& box) {
        return std::ranges::any_of(box.petitions, [](const Petition& petition) { return petition.is_lost; });
    });
}

}  // namespace tandem::stepped
