// One shard on four lanes, stepped by hand: packets, syncs and time move only when a test says so.
// Its node answers each request with an acknowledgement and a record, so that tests can watch the gate.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/gateway_frames.hpp"
#include "protocol/heap_shelf.hpp"
#include "replication/lane.hpp"

namespace tandem::stepped {

class Box final : public Ports, public Store {
public:
    explicit Box(BoxId id) : lane({id, 0}, 1, *this, *this) {}

    Buffer& peer_outbox(Endpoint peer, Traffic /*traffic*/) override { return outboxes[peer.box]; }
    bool is_congested(Endpoint /*peer*/) override { return congested; }
    Buffer& node_outbox(NodeId /*node*/) override { return orders_; }
    Buffer& gateway_outbox() override { return to_gateway_; }
    Shelf& shelf() override { return shelf_; }
    Spill& spill() override { return spilled; }
    std::uint64_t random_seed() override { return 7; }

    WriteNumber append(ShardId /*shard*/, Position /*position*/, ByteView entry) override {
        unsynced_ += entry;
        return writes_ + 1;
    }
    void save_snapshot(ShardId /*shard*/, Position position, BinPtr state) override {
        disk.snapshot_position = position;
        disk.snapshot = state->view();
        saved_.push_back(position);
    }
    void read(ShardId /*shard*/, std::uint64_t ticket) override { reads_.push_back(ticket); }
    void drop(ShardId /*shard*/) override { disk = {}; }

    void turn(Instant now) {
        lane.begin_turn(now, WallTime{now.time_since_epoch()});
        if (map) lane.on_map(std::exchange(map, nullptr));
        if (!disk_stuck) complete_disk_work();
        for (; !inbox.empty(); inbox.pop_front()) lane.on_packet({inbox.front().first, 0}, inbox.front().second);
        if (!node_stuck) run_node();
        lane.on_gateway_frames(std::exchange(requests, {}).view());
        lane.end_turn(entries);
        if (auto report = lane.take_report()) {
            petitions = report->petitions;
            stalls = report->stalls;
        }
        wire::for_each_frame<to_gateway::Any>(
            std::exchange(to_gateway_, {}).view(),
            wire::Overloaded{[&](const to_gateway::Answer& answer) { heard.emplace_back(answer.payload); },
                             [](const auto&) {}});
    }

    Spill spilled;
    Lane lane;
    MapPtr map;
    Holdings disk;
    bool disk_stuck = false;
    bool saves_stuck = false;
    bool node_stuck = false;
    bool congested = false;
    Lane::Entries entries = Lane::Entries::close;
    std::map<BoxId, Buffer> outboxes;
    std::deque<std::pair<BoxId, std::string>> inbox;
    Buffer requests;
    std::vector<Petition> petitions;
    std::vector<Stall> stalls;
    std::vector<std::string> heard;  // By this box's gateway.
    std::string state;               // Of the node: every request so far.

private:
    void complete_disk_work() {
        disk.entries += std::exchange(unsynced_, {});
        lane.on_synced(++writes_);
        if (saves_stuck) return;
        for (const Position position : std::exchange(saved_, {})) lane.on_snapshot_saved(0, position);
        for (const std::uint64_t ticket : std::exchange(reads_, {})) lane.on_read(0, ticket, disk);
    }

    void run_node() {
        Buffer reports;
        const auto report = [&](const auto& frame) { wire::put_frame<from_node::Any>(reports, frame); };
        wire::for_each_frame<to_node::Any>(
            std::exchange(orders_, {}).view(),
            wire::Overloaded{[&](const to_node::Load& load) {
                                 state.clear();
                                 if (load.snapshot.size != 0)
                                     shelf_.read(load.snapshot, [&](ByteView bytes) { state = bytes; });
                                 position_ = load.position;
                                 generation_ = load.generation;
                             },
                             [&](const to_node::Lead& lead) {
                                 generation_ = lead.generation;
                                 report(from_node::Leading{0, generation_});
                             },
                             [&](const to_node::Execute& execute) {
                                 const Buffer outputs = run(wire::Reader(execute.entry).get<Entry>());
                                 report(from_node::Executed{0, generation_, position_.index, outputs.view()});
                             },
                             [&](const to_node::TakeSnapshot& take) {
                                 const Shelved saved =
                                     shelf_.write(take.bin, [&](Buffer& bytes) { bytes.append(state); });
                                 report(from_node::Snapshot{0, generation_, position_, saved});
                             },
                             [](const auto&) {}});
        lane.on_node_frames(reports.view());
    }

    Buffer run(const Entry& entry) {
        position_ = entry.position;
        Buffer outputs;
        const auto answer = [&](const event::Request& request) {
            state += request.payload;
            wire::put_frame<output::Any>(outputs, output::Answer{request.origin, request.id, false, "record " + state});
            wire::put_frame<output::Any>(outputs, output::Answer{request.origin, request.id, true, "saved " + state});
        };
        wire::for_each_frame<event::Any>(entry.events, wire::Overloaded{answer, [](const auto&) {}});
        return outputs;
    }

    HeapShelf shelf_;
    Buffer orders_;
    Buffer to_gateway_;
    std::string unsynced_;
    WriteNumber writes_ = 0;
    std::vector<Position> saved_;
    std::vector<std::uint64_t> reads_;
    Position position_;
    Generation generation_ = 0;
};

class Shard {
public:
    explicit Shard(const Holdings& left_on_disks = {}) {
        for (BoxId id = 0; id < 4; ++id) boxes.emplace_back(id).disk = left_on_disks;
        map_.boxes.assign(4, {.state = BoxState::up});
        publish({.epoch = Epoch{1}, .reign = Epoch{1}, .phase = Phase::unborn, .members = {{0}, {1}, {2}}});
        run();
        publish(running(1, {{0, true}, {1, true}, {2, true}}));
        run();
    }

    static ShardPlan running(std::uint32_t epoch, const decltype(ShardPlan::members)& members,
                             std::vector<BoxId> keepers = {}) {
        return {Epoch{epoch}, Epoch{epoch}, Phase::running, members, std::move(keepers)};
    }

    // Boxes that are cut off hear nothing of it.
    void publish(const ShardPlan& plan) {
        map_.epoch_version = ++map_.version;
        map_.shards = {plan};
        for (BoxId id = 0; id < 4; ++id) {
            if (!cut_off.contains(id)) boxes[id].map = std::make_shared<const Map>(map_);
        }
    }

    void submit(BoxId through, ByteView text) {
        wire::put_frame<from_gateway::Any>(boxes[through].requests, from_gateway::Request{0, 1, text});
    }

    // Half a second, which is enough for every probe and retry.
    void run() {
        for (int turn = 0; turn < 100; ++turn) {
            now_ += Duration{5000};
            for (BoxId id = 0; id < 4; ++id) {
                boxes[id].turn(now_);
                for (const auto& [to, packet] : std::exchange(boxes[id].outboxes, {})) {
                    if (!cut_off.contains(id) && !cut_off.contains(to)) boxes[to].inbox.emplace_back(id, packet.view());
                }
            }
        }
    }

    std::deque<Box> boxes;
    std::set<BoxId> cut_off;

private:
    Map map_;
    Instant now_;
};

}  // namespace tandem::stepped
