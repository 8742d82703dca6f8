// Snapshots in pieces and increments, on a node that is handed its orders directly.
#include <random>

#include "runtime/first_entry.hpp"
#include "runtime/fixture.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::rig {
namespace {

class Snapshots : public testing::Test {
protected:
    static constexpr int processes = 100;
    static constexpr std::size_t state_bytes = 10'000;
    static constexpr std::size_t piece_bytes = 4096;

    Snapshots() {
        order(to_node::Load{});
        for (int nth = 0; nth < processes; ++nth) run(nth, {{grow, state_bytes}});
    }

    void order(const auto& frame) {
        Buffer frames;
        wire::put_frame<to_node::Any>(frames, frame);
        node.receive(frames.view(), out);
    }

    // By a message, which leaves nothing behind in a process that exits.
    void run(int nth, std::vector<Action> actions) {
        Buffer letters;
        wire::put_frame<runtime::letter::Any>(
            letters, runtime::letter::Message{name_on(0, nth), name_on(1), encode_message(Script{std::move(actions)})});
        log(event::Message{1, static_cast<SendNumber>(position.index + 1), letters.view()});
    }

    void use_a_key() {
        ask(request::Input{name_on(0), static_cast<ProducerId>(position.index), 0, encode_message(Script{})});
    }

    void ask(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        log(event::Request{{}, 1, payload.view()});
    }

    void log(const auto& event) {
        now += 10ms;  // A surge of events would have to wait for Ticks.
        position.index = position.index + 1;
        Buffer events = opening_of(position.index);
        wire::put_frame<event::Any>(events, event);
        order(to_node::Execute{wire::encode(Entry{0, position, position.term, now, events.view()})});
    }

    template <class Report>
    std::vector<Report> take_reports() {
        std::vector<Report> found;
        wire::for_each_frame<from_node::Any>(
            std::exchange(out, {}).view(),
            wire::Overloaded{[&](const Report& report) { found.push_back(report); }, [](const auto&) {}});
        return found;
    }

    void begin(bool to_save) {
        bin = shelf.take_bin();
        order(to_node::TakeSnapshot{0, bin->number(), to_save, to_save ? saved_at : Position{}});
    }
    from_node::Snapshot finish() {
        while (node.has_backlog()) node.work(out);
        return take_reports<from_node::Snapshot>().at(0);
    }
    std::string whole() {
        begin(false);
        finish();
        return std::string(bin->view());
    }
    from_node::Snapshot finish_saving() {
        const from_node::Snapshot taken = finish();
        if (taken.extends == Position{}) disk.clear();
        disk += bin->view();
        saved_at = taken.position;
        return taken;
    }
    from_node::Snapshot save() {
        begin(true);
        return finish_saving();
    }

    HeapShelf shelf;
    NodeCore node{{.shard_count = shard_count,
                   .first_module = first_version,
                   .modules = test_module,
                   .shelf = &shelf,
                   .snapshots = {.piece_bytes = piece_bytes, .clock = handler_clock}}};
    Buffer out;
    Position position{Term{1}, {}};
    WallTime now;
    BinPtr bin;
    std::string disk;
    Position saved_at;
};

TEST_F(Snapshots, AnIncrementHoldsOnlyTheProcessesThatChanged) {
    run(10, {{emit, 1}});
    EXPECT_GT(save().state.size, processes * state_bytes);
    const Position base = saved_at;
    run(7, {{add, 1}});
    whole();  // One for another box is no reason to forget that.
    run(8, {{add, 1}});
    ask(request::Read{name_on(0, 9)});
    ask(request::Subscribe{name_on(0, 10), std::nullopt});
    const from_node::Snapshot increment = save();
    EXPECT_EQ(increment.extends, base);
    EXPECT_LT(increment.state.size, 3 * state_bytes);
    EXPECT_TRUE(loaded_and_saved(0, disk) == whole());
}

TEST_F(Snapshots, IdempotencyKeysAreSavedOnceAndEvenIfTheyExpireMeanwhile) {
    for (int key = 0; key < 2000; ++key) use_a_key();
    const std::string with_keys = whole();
    begin(true);
    for (; now < WallTime(25h); now += 20s) log(event::Tick{});
    finish_saving();
    EXPECT_TRUE(loaded_and_saved(0, disk) == with_keys);
    EXPECT_LT(whole().size(), with_keys.size() - 2000 * 30);

    for (int key = 0; key < 2000; ++key) use_a_key();
    save();
    use_a_key();
    EXPECT_LT(save().state.size, 2 * state_bytes);
    EXPECT_TRUE(loaded_and_saved(0, disk) == whole());
}

TEST_F(Snapshots, IncrementsGoOnFromALoadedSnapshotButNotFromAnother) {
    save();
    run(7, {{add, 1}});
    save();
    const BinPtr loaded = shelf.shelve(disk);
    order(to_node::Load{.position = position, .snapshot = loaded->contents()});
    run(8, {{add, 1}});
    EXPECT_LT(save().state.size, 2 * state_bytes);
    EXPECT_TRUE(loaded_and_saved(0, disk) == whole());

    saved_at.index = saved_at.index - 1;
    EXPECT_EQ(save().extends, Position{});
}

TEST_F(Snapshots, AnotherBoxIsGivenWhatHasChangedSinceItsOwn) {
    const auto increment_to = [&](Position theirs) {
        bin = shelf.take_bin();
        order(to_node::TakeSnapshot{0, bin->number(), false, theirs});
        return finish().extends == theirs ? std::string(bin->view()) : "whole";
    };
    for (int entry = 0; entry < 2000; ++entry) run(1, {{add, 1}});
    const std::string theirs = whole();
    const Position at = position;
    run(2, {{Verb::exit}});
    for (int entry = 0; entry < 2000; ++entry) run(3, {{add, 1}});
    use_a_key();
    save();
    const std::string increment = increment_to(at);
    EXPECT_LT(increment.size(), 4 * state_bytes);
    EXPECT_TRUE(loaded_and_saved(0, theirs + increment) == whole());
    EXPECT_EQ(increment_to({at.term, position.index + 1}), "whole");

    // An increment for a later snapshot lacks the move of the last process into the place of the one that exited.
    const Position later = position;
    run(3, {{add, 1}});
    EXPECT_EQ(loaded_and_saved(0, theirs + increment_to(later)), "");
}

TEST_F(Snapshots, ANewBaseKeepsTheDiskNearTheSizeOfTheState) {
    const std::uint64_t base = save().state.size;
    std::uint64_t written = 0;
    for (int nth = 0; nth < 3 * processes; ++nth) {
        run(nth % processes, {{add, 1}});
        written += save().state.size;
        ASSERT_LT(disk.size(), base * 16 / 10);
    }
    EXPECT_LT(written, 4 * 3 * base);
}

TEST_F(Snapshots, OneInPiecesStandsForWhereItBeganWhileProcessesChangeComeAndGo) {
    std::mt19937 random(1);
    const auto change_some = [&](unsigned most) {
        for (auto left = random() % most; left > 0; --left) {
            const std::array<Action, 3> actions{{{add, 1}, {Verb::exit}, {grow, 100}}};
            run(static_cast<int>(random() % (processes + 20)), {actions.at(random() % actions.size())});
        }
    };
    int increments = 0;
    for (int round = 0; round < 40; ++round) {
        change_some(8);
        const std::string expected = whole();
        const Position began = position;
        begin(true);
        for (std::size_t shelved = bin->view().size(); node.has_backlog(); shelved = bin->view().size()) {
            change_some(shelved < 4 * piece_bytes ? 4 : 1);
            node.work(out);
            ASSERT_LT(bin->view().size() - shelved, 3 * piece_bytes);
        }
        const from_node::Snapshot taken = finish_saving();
        increments += taken.extends == Position{} ? 0 : 1;
        ASSERT_EQ(taken.position, began);
        ASSERT_TRUE(loaded_and_saved(0, disk) == expected) << "round " << round;
    }
    EXPECT_GT(increments, 20);
}

TEST_F(Snapshots, ACopyThatStopsOrGoesGivesItsBinBack) {
    begin(true);
    run(1, {{fail}});
    EXPECT_THAT(take_reports<from_node::BinReturned>(), SizeIs(1));
    EXPECT_FALSE(node.has_backlog());

    order(to_node::Load{.position = position});
    run(1, {{grow, 10 * piece_bytes}});
    begin(true);
    order(to_node::Drop{});
    EXPECT_THAT(take_reports<from_node::BinReturned>(), SizeIs(1));
    EXPECT_FALSE(node.has_backlog());
}

TEST_F(Snapshots, OneIsDueOnceKillsHaveFreedMuchOfTheLast) {
    save();
    const auto kill = [&](int first, int end) {
        for (int nth = first; nth < end; ++nth) ask(request::Kill{name_on(0, nth), producer_id("once")});
    };
    kill(0, 10);
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), IsEmpty());
    kill(10, 40);
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), SizeIs(1));
    save();
    EXPECT_LT(disk.size(), 70 * state_bytes);
    run(1, {});
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), IsEmpty());
}

TEST_F(Snapshots, OneIsDueOnceAKillHasDroppedMuchMail) {
    log(event::Divergence{name_on(0, 1), "so that it parks"});
    for (int nth = 0; nth < 100; ++nth) run(1, {{add, 1, std::string(state_bytes, 'x')}});
    save();
    ASSERT_THAT(take_reports<from_node::SnapshotDue>(), IsEmpty());
    ask(request::Kill{name_on(0, 1), producer_id("once")});
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), SizeIs(1));
}

TEST_F(Snapshots, OneIsDueOnceFullDisksHaveLostALargeBacklog) {
    ask(request::PutConsumer{{"c"}});
    run(1, {{emit, 100, std::string(state_bytes, 'x')}});
    save();
    log(event::FullDisks{true});
    ASSERT_THAT(take_reports<from_node::SnapshotDue>(), IsEmpty());
    ask(request::DeleteConsumer{"c"});
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), SizeIs(1));
}

TEST_F(Snapshots, OneIsDueAfterASecondOfHandlersHoweverShortTheLog) {
    run(1, {{toil, 600'000}});
    save();
    run(1, {{toil, 600'000}});
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), IsEmpty());
    run(1, {{toil, 600'000}});
    EXPECT_THAT(take_reports<from_node::SnapshotDue>(), SizeIs(1));
}

}  // namespace
}  // namespace tandem::rig
