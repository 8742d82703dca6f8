#include "runtime/family.hpp"
#include "runtime/fixture.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/split/estate.hpp"

namespace tandem::rig {
namespace {

using runtime::ShardState;

// All that a shard holds, but for the order of its processes.
std::map<std::string, std::string> contents_of(ShardState& shard) {
    std::map<std::string, std::string> contents;
    Buffer out;
    const auto add = [&](const std::string& name) { contents[name] += std::exchange(out, {}).view(); };
    shard.processes.peek_at_each([&](const runtime::Process& process) {
        runtime::write_body(process, 0, out);
        if (process.instance) wire::put(out, process.instance.type().module);
        add(std::string(process.name()));
    });
    for (std::size_t place = 0; place < shard.processes.size(); ++place)
        EXPECT_EQ(shard.processes.find_to_read(std::string(shard.processes.name_at(place)))->place, place);
    for (auto number = shard.keys.first_number(); number < shard.keys.end_number(); ++number) {
        const runtime::Key& key = shard.keys.pages().at(number);
        if (!key.point || shard.splitting->layout.shard_at(*key.point) == shard.id) key.save(out);
    }
    add("keys");
    shard.subscriptions.save(out);
    add("subscriptions");
    wire::put(out, runtime::take_census(shard), shard.taken.list(), shard.roll_call->deadlines.earliest());
    add("census");
    for (const std::string& name : shard.parked) contents["parked"] += name;
    shard.consumers->by_name.at("c").backlog.read({}, runtime::limits::mib, out);
    add("backlog");
    for (const runtime::Process* due : shard.timers.take_due(runtime::TimerKey::last_at(WallTime::max())))
        contents["timers"] += due->name();
    return contents;
}

class Halves : public Story {
protected:
    static constexpr int count = 300;

    Halves() {
        rig.ask(0, request::PutConsumer{{"c"}});
        rig.stopped = {1};
        for (int nth = 0; nth < count; ++nth) {
            const std::string name = name_on(0, nth);
            const std::vector<std::vector<Action>> scripts{{{add, nth}},
                                                           {{emit, 3, name}},
                                                           {{after, 60'000 + nth % 7}, {add, 1}},
                                                           {{deadline, 90'000 + nth}, {add, 1}},
                                                           {{watch, 0, a}},
                                                           {{send, 0, b}, {add, 1}},
                                                           {{reply, 10}, {exit}},
                                                           {{grow, 2000}}};
            rig.run(name, scripts[nth % scripts.size()]);
            if (nth % 11 == 0) rig.ask(request::Subscribe{name});
            if (nth % 50 == 7) rig.run(name, {{fail}});
        }
        rig.pass(2s);
    }

    std::unique_ptr<Family> family(const ColdOptions& cold = {}) {
        return std::make_unique<Family>(rig.snapshot_of(0, true), rig.shards[0].position, rig.now, cold);
    }
};

TEST_F(Halves, HoldWhatTheirParentDidLessTheOthersProcesses) {
    const auto both = family();
    both->divide();
    both->inherit();
    for (ShardState* const half : {&both->parent, &both->child}) {
        ASSERT_GT(half->processes.size(), count / 4);
        // The slow way: a whole copy forgets what it does not own.
        const auto whole = family();
        ShardState& copy = whole->parent;
        runtime::Turn turn{copy, whole->workspace};
        copy.id = half->id;
        copy.splitting = std::make_unique<runtime::Splitting>(runtime::Splitting{half->splitting->layout});
        runtime::shed(turn);
        if (half == &both->child) {
            for (std::size_t place = copy.processes.size(); place-- > 0;) runtime::cancel_debts(turn, place);
            for (runtime::Tally& tally : copy.tallies) tally = {tally.type, tally.processes};
            copy.taken = half->taken;
        }
        EXPECT_EQ(contents_of(*half), contents_of(copy));
    }
}

TEST_F(Halves, AreTheSameWhenTheirProcessesAreOnDisk) {
    const auto cold = family({.memory_bytes = 0, .run_bytes = 512});
    const auto warm = family();
    for (Family* const each : {cold.get(), warm.get()}) {
        each->divide();
        each->inherit();
    }
    EXPECT_TRUE(cold->parent.processes.any_is_on_disk() && cold->child.processes.any_is_on_disk());
    EXPECT_EQ(contents_of(cold->parent), contents_of(warm->parent));
    EXPECT_EQ(contents_of(cold->child), contents_of(warm->child));
}

TEST_F(Halves, AChildRunsItsParentsOwnObjects) {
    const auto both = family();
    std::map<std::string, const void*> objects;
    for (int nth = 0; nth < count; ++nth) {
        const std::string name = name_on(0, nth);
        if (const auto* process = both->parent.processes.find(name)) objects[name] = process;
    }
    both->divide();
    both->inherit();
    for (const auto& [name, object] : objects) {
        const bool has_moved = Layout(shard_count, Family::halving()).shard_of(name) == Family::child_id;
        EXPECT_EQ((has_moved ? both->child : both->parent).processes.find(name), object);
        EXPECT_EQ((has_moved ? both->parent : both->child).processes.find(name), nullptr);
    }
}

TEST_F(Halves, AParentOpensACutThoughItsChildHasYetToSave) {
    const auto both = family();
    both->divide();
    both->inherit();
    both->log(both->parent,
              event::Confirmed{both->parent.splitting->bequest.value_or(runtime::Splitting::Bequest{}).through});
    Buffer open;
    wire::put_frame<request::Any>(open, request::OpenCut{CutId{7}, {}, 1});
    both->log(both->parent, event::Request{{}, 1, open.view()});
    EXPECT_TRUE(both->parent.has_cuts);
    EXPECT_FALSE(runtime::may_take_snapshot(both->parent));
}

TEST_F(Halves, TheKeyOfAnInputGoesWithItsProcess) {
    const auto both = family();
    const KeyId key{wire::Fixed64{1}};
    for (int nth = 0; nth < count; ++nth)
        both->parent.keys.add_for_input(name_on(0, nth), key, 1, "reply", both->now, newest_protocol);
    both->divide();
    both->inherit();
    for (int nth = 0; nth < count; ++nth) {
        const std::string name = name_on(0, nth);
        const bool has_moved = Layout(shard_count, Family::halving()).shard_of(name) == Family::child_id;
        EXPECT_EQ((has_moved ? both->child : both->parent).keys.reply(name, key.low), "reply");
        EXPECT_FALSE((has_moved ? both->parent : both->child).keys.contains(name, key));
    }
}

TEST_F(Halves, EachChangesOnlyItsOwnKeys) {
    const auto both = family();
    const KeyId key{wire::Fixed64{1}};
    both->parent.keys.add(a, key, 1, "before", both->parent.served());
    both->divide();
    both->inherit();
    both->child.keys.set_reply(a, key.low, "after");
    EXPECT_EQ(both->parent.keys.reply(a, key.low), "before");
    EXPECT_EQ(both->child.keys.reply(a, key.low), "after");
    both->parent.keys.drop_replies(wire::Fixed64{hash64(a)}, false);
    EXPECT_EQ(both->parent.keys.reply(a, key.low), "");
    both->child.keys.expire(both->now + 2 * runtime::limits::key_age);
    EXPECT_FALSE(both->child.keys.contains(a, key));
    EXPECT_TRUE(both->parent.keys.contains(a, key));
    both->child.keys.add(a, key, 2, "again", both->now);
    EXPECT_EQ(both->child.keys.reply(a, key.low), "again");
}

TEST_F(Halves, AChildWithoutOneCannotGoOn) {
    const auto both = family();
    EXPECT_THROW(both->log(both->child, event::Inherit{}), std::runtime_error);
}

TEST_F(Halves, AParentsSnapshotWaitsForItsRelease) {
    HeapShelf shelf;
    const BinPtr loaded = shelf.shelve(rig.snapshot_of(0, true));
    const BinPtr saved = shelf.take_bin();
    NodeCore node({shard_count, first_version, test_module, nullptr, &shelf, {}, {}, {.piece_bytes = 64}});
    Position position = rig.shards[0].position;
    std::optional<Position> taken_at;
    const auto order = [&](const auto& frame, bool works = true) {
        Buffer orders;
        Buffer reports;
        wire::put_frame<to_node::Any>(orders, frame);
        node.receive(orders.view(), reports);
        while (works && node.has_backlog()) node.work(reports);
        const auto on_snapshot = [&](const from_node::Snapshot& snapshot) { taken_at = snapshot.position; };
        wire::for_each_frame<from_node::Any>(reports.view(), wire::Overloaded{on_snapshot, [](const auto&) {}});
    };
    const auto log = [&](const auto& event) {
        Buffer events;
        wire::put_frame<event::Any>(events, event);
        position.index = position.index + 1;
        order(to_node::Execute{wire::encode(Entry{0, position, position.term, rig.now, events.view()})});
    };
    order(to_node::Load{.position = position, .snapshot = loaded->contents()});
    order(to_node::TakeSnapshot{0, saved->number(), true}, /*works=*/false);
    log(event::SplitInPlace{Family::child_id, 0, Family::halving()});
    log(event::Tick{});
    EXPECT_EQ(taken_at, std::nullopt);
    log(event::Release{});
    EXPECT_EQ(taken_at, position);
    EXPECT_EQ(loaded_and_saved(0, saved->view()).size(), saved->view().size());
}

}  // namespace
}  // namespace tandem::rig
