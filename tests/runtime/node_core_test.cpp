#include <random>

#include "runtime/execute/turn.hpp"
#include "runtime/first_entry.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

Step first_step_of(std::uint64_t index, const runtime::StepSubject& subject) {
    runtime::Workspace workspace(NodeOptions{.shard_count = shard_count});
    runtime::ShardState shard{.position = {Term{1}, LogIndex{index}}};
    return runtime::Turn{shard, workspace}.next_step(subject);
}

// A node that is handed frames directly.
class Node : public testing::Test {
protected:
    void queue(const auto& order) { wire::put_frame<to_node::Any>(orders, order); }

    void queue_input(ShardId shard, std::uint64_t index, std::vector<Action> actions) {
        Buffer request;
        wire::put_frame<request::Any>(
            request, request::Input{name_on(shard), {}, index, encode_message(Script{std::move(actions)})});
        queue_entry(shard, index, event::Request{{}, index, request.view()});
    }

    void queue_entry(ShardId shard, std::uint64_t index, const auto& event) {
        Buffer events = opening_of(LogIndex{index});
        wire::put_frame<event::Any>(events, event);
        queue(to_node::Execute{wire::encode(Entry{shard, {Term{1}, LogIndex{index}}, {}, {}, events.view()})});
    }

    void flush() {
        out.clear();
        orders.consume(core.receive(orders.view(), out));
    }

    template <class Report>
    std::vector<Report> reports() {
        std::vector<Report> found;
        wire::for_each_frame<from_node::Any>(
            out.view(), wire::Overloaded{[&](const Report& report) { found.push_back(report); }, [](const auto&) {}});
        return found;
    }

    std::string complaint_about(ByteView snapshot) {
        const BinPtr bin = shelf.shelve(snapshot);
        queue(to_node::Load{.snapshot = bin->contents()});
        flush();
        const auto damaged = reports<from_node::Damaged>();
        return damaged.empty() ? "" : std::string(damaged.front().detail);
    }

    static std::string rich_snapshot() {
        Rig rig;
        rig.stopped = {1};
        rig.ask(request::Subscribe{name_on(0), std::nullopt});
        rig.run(name_on(0), {{emit, 70}, {watch, 0, name_on(2)}, {reply}, {after, 9000}});
        rig.run(name_on(0, 1), {{send, 0, name_on(1)}});
        rig.run(name_on(0, 2), {{fail}});
        rig.pass(2s);
        return rig.snapshot_of(0, true);
    }

    static std::string with_checksum(const std::string& body) {
        return body + wire::encode(wire::Fixed64{hash64(body)});
    }

    HeapShelf shelf;
    NodeCore core{{.shard_count = shard_count,
                   .first_module = first_version,
                   .modules = test_module,
                   .shelf = &shelf,
                   .snapshots = {.clock = handler_clock}}};
    Buffer orders;
    Buffer out;
};

TEST_F(Node, SlowEntriesTakeTurnsAndEachIsReportedBeforeTheNext) {
    for (ShardId shard = 0; shard < 3; ++shard) queue(to_node::Load{.shard = shard});
    for (ShardId shard = 0; shard < 3; ++shard) {
        for (std::uint64_t index = 1; index <= 2; ++index) queue_input(shard, index, {{toil, 60'000}});
    }
    std::vector<ShardId> turns;
    for (flush(); !out.empty(); core.work(out)) {
        ASSERT_THAT(reports<from_node::Executed>(), SizeIs(1));
        turns.push_back(reports<from_node::Executed>().front().shard);
        out.clear();
    }
    EXPECT_THAT(turns, ElementsAre(0, 0, 1, 2, 1, 2));
}

TEST_F(Node, AShardWithABacklogDoesNotHoldUpAnother) {
    queue(to_node::Load{.shard = 0});
    queue(to_node::Load{.shard = 1});
    for (std::uint64_t index = 1; index <= 1000; ++index) queue_input(0, index, {});
    const BinPtr bin = shelf.take_bin();
    queue(to_node::TakeSnapshot{0, bin->number()});
    queue_input(1, 1, {});
    flush();
    const auto executed = reports<from_node::Executed>();
    ASSERT_THAT(executed, SizeIs(2));
    EXPECT_LT(executed[0].index, LogIndex{200});
    EXPECT_EQ(executed[1].shard, 1);

    while (core.has_backlog()) core.work(out);
    EXPECT_EQ(reports<from_node::Snapshot>().at(0).position.index, LogIndex{1000});
}

TEST_F(Node, ALargeLoadDoesNotHoldUpAnotherShard) {
    constexpr std::uint64_t processes = 20'000;
    queue(to_node::Load{.shard = 0});
    queue(to_node::Load{.shard = 1});
    Buffer events = opening_of(LogIndex{1});
    for (std::uint64_t key = 0, nth = 0; nth < processes; ++key) {
        const std::string name = "w/" + std::to_string(key);  // `name_on` would search from the start each time.
        if (first_shard_of(name, shard_count) != 0) continue;
        Buffer request;
        wire::put_frame<request::Any>(request, request::Input{name, {}, 1, encode_message(Script{})});
        wire::put_frame<event::Any>(events, event::Request{{}, nth++, request.view()});
    }
    queue(to_node::Execute{wire::encode(Entry{0, {Term{1}, LogIndex{1}}, {}, {}, events.view()})});
    const BinPtr bin = shelf.take_bin();
    queue(to_node::TakeSnapshot{0, bin->number()});
    flush();
    while (core.has_backlog()) core.work(out);
    const from_node::Snapshot snapshot = reports<from_node::Snapshot>().at(0);
    ASSERT_GT(snapshot.state.size, 2 * SnapshotOptions{}.piece_bytes);

    queue(to_node::Load{.shard = 0, .position = snapshot.position, .snapshot = snapshot.state});
    queue(to_node::TakeSnapshot{0, bin->number()});
    flush();
    core.work(out);
    queue_input(1, 1, {});
    flush();
    EXPECT_THAT(reports<from_node::Executed>(), SizeIs(1));
    EXPECT_THAT(reports<from_node::BinReturned>(), IsEmpty());
    core.work(out);
    EXPECT_THAT(reports<from_node::BinReturned>(), IsEmpty());
    while (core.has_backlog()) core.work(out);
    EXPECT_EQ(reports<from_node::Snapshot>().at(0).digest, snapshot.digest);
}

TEST_F(Node, ALongEntryOnALargeShardRunsEveryEvent) {
    constexpr std::uint64_t processes = 500;
    queue(to_node::Load{});
    queue(to_node::Lead{});
    for (std::uint64_t index = 1; index <= 2; ++index) {
        Buffer events = opening_of(LogIndex{index});
        for (std::uint64_t nth = 0; nth < processes; ++nth) {
            Buffer request;
            wire::put_frame<request::Any>(
                request, request::Input{name_on(0, static_cast<int>(nth)), {}, index, encode_message(Script{})});
            wire::put_frame<event::Any>(events, event::Request{{}, nth, request.view()});
        }
        queue(to_node::Execute{wire::encode(Entry{0, {Term{1}, LogIndex{index}}, {}, {}, events.view()})});
    }
    queue(to_node::Lead{});
    flush();
    while (core.has_backlog()) core.work(out);
    EXPECT_EQ(reports<from_node::Census>().back().types.at(0).inputs, 2 * processes);
}

TEST_F(Node, AFrameThatIsCutShortIsLeftForLater) {
    queue(to_node::Load{});
    const std::size_t whole = orders.size();
    queue_input(0, 1, {});
    EXPECT_EQ(core.receive(orders.view().substr(0, orders.size() - 1), out), whole);
}

TEST_F(Node, AFaultWithholdsItsEntrysOutputsAndStopsTheShard) {
    queue(to_node::Load{});
    queue(to_node::Lead{0, 7});
    queue_input(0, 1, {});
    queue_input(0, 2, {{fail}});
    queue_input(0, 3, {});
    flush();
    EXPECT_EQ(reports<from_node::Executed>().back().index, LogIndex{1});
    const auto faulted = reports<from_node::Faulted>().at(0);
    EXPECT_EQ(faulted.generation, 7);
    const std::string message = encode_message(Script{{{fail}}});
    const runtime::Event failing{runtime::Cause::input, {}, message, {}, 2};
    EXPECT_EQ(faulted.step, first_step_of(2, runtime::subject_of(*runtime::Process::named(name_on(0)), failing)));
}

TEST_F(Node, AProcessWhoseConstructorFailedParksWithoutAState) {
    queue(to_node::Load{.parks = {{first_step_of(1, {name_on(0)}), "its constructor crashed"}}});
    queue(to_node::Lead{});
    queue_input(0, 1, {});
    flush();
    const auto workers = reports<from_node::Census>().back().types.at(0);
    EXPECT_EQ(workers.parked, 1);
    EXPECT_EQ(workers.processes, 0);
}

TEST_F(Node, ACopyThatLacksAModuleOrAnEntrySaysSo) {
    Buffer prepare;
    wire::put_frame<request::Any>(prepare, request::Prepare{ModuleHash{99}});
    queue(to_node::Load{.shard = 0});
    queue_entry(0, 1, event::Request{{}, 1, prepare.view()});
    queue(to_node::Load{.shard = 1});
    queue_input(1, 2, {});
    flush();
    const auto damaged = reports<from_node::Damaged>();
    EXPECT_EQ(damaged.at(0).detail, "no such module");
    EXPECT_EQ(damaged.at(1).detail, "an entry came out of order");
}

TEST_F(Node, ASnapshotWithAnyByteFlippedIsRefused) {
    const std::string snapshot = rich_snapshot();
    EXPECT_EQ(complaint_about(snapshot), "");
    for (std::size_t place = 0; place < snapshot.size(); ++place) {
        std::string damaged = snapshot;
        damaged[place] ^= 0x10;
        ASSERT_THAT(complaint_about(damaged), HasSubstr("checksum"));
    }
    EXPECT_THAT(complaint_about(with_checksum("\x04")), HasSubstr("format 4"));
}

TEST_F(Node, AMutatedSnapshotWithAGoodChecksumIsRefusedOrReadSafely) {
    const std::string snapshot = rich_snapshot();
    std::mt19937 random(1);
    int refused = 0;
    for (int round = 0; round < 3000; ++round) {
        std::string body = snapshot.substr(0, snapshot.size() - 8);
        body[random() % body.size()] = static_cast<char>(random());
        refused += complaint_about(with_checksum(body)).empty() ? 0 : 1;
    }
    EXPECT_GT(refused, 100);
}

TEST_F(Story, MutatedRequestsHarmNoCopy) {
    Buffer input;
    wire::put_frame<request::Any>(input, request::Input{a, {}, 0, encode_message(Report{1, "text"})});
    std::mt19937 random(1);
    for (int round = 0; round < 2000; ++round) {
        std::string payload(input.view().substr(0, input.size() - random() % 3));
        for (int flip = 0; flip < 2; ++flip) payload[random() % payload.size()] = static_cast<char>(random() % 9);
        rig.ask_encoded(0, payload);
    }
    EXPECT_THAT(rig.faults, IsEmpty());
}

}  // namespace
}  // namespace tandem::rig
