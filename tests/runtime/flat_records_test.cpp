// A plain process runs where its record lies. Each test steps a copy with room beside one that has every process on
// disk, and their snapshots must be the same.
#include <fmt/format.h>

#include <ranges>

#include "protocol/heap_shelf.hpp"
#include "runtime/all/receivers.hpp"
#include "runtime/family.hpp"
#include "runtime/fixture.hpp"
#include "runtime/snapshot/snapshotter.hpp"

namespace tandem::rig {
namespace {

struct Fill {
    std::uint32_t bytes = 0;
    bool replies = false;
};
TANDEM_FIELDS(Fill, bytes, replies)

struct Rearm {
    std::int64_t seconds = 0;
    std::uint32_t text_bytes = 0;
};
TANDEM_FIELDS(Rearm, seconds, text_bytes)

struct Bark {
    std::string text;
};
TANDEM_FIELDS(Bark, text)

// Of the copy with room. Its handlers count what they reserve, as a real node's allocator would.
const Activity* counting_activity = nullptr;

struct Reserve {
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Reserve, bytes)

template <class Contents>
struct Kennel {
    Contents contents;
    TimerId watchdog;
    std::uint32_t barks = 0;

    void on(Context& context, const Fill& fill) {
        if constexpr (std::is_same_v<Contents, std::string>) contents.resize(fill.bytes, 'x');
        if (fill.replies) context.reply(fill);
    }
    void on(Context& context, const Rearm& rearm) {
        context.cancel(watchdog);
        watchdog = context.after(std::chrono::seconds(rearm.seconds), Bark{std::string(rearm.text_bytes, 'x')});
    }
    void on(Context& /*context*/, const Reserve& reserve) {
        if constexpr (std::is_same_v<Contents, std::string>) contents.reserve(reserve.bytes);
        counting_activity->allocated_bytes += reserve.bytes;
    }
    void on(Context& /*context*/, const Bark& /*bark*/) { ++barks; }
};
using TextKennel = Kennel<std::string>;
using TreeKennel = Kennel<std::map<int, int>>;
using ListsKennel = Kennel<std::vector<std::vector<int>>>;
TANDEM_FIELDS(TextKennel, contents, watchdog, barks)
TANDEM_FIELDS(TreeKennel, contents, watchdog, barks)
TANDEM_FIELDS(ListsKennel, contents, watchdog, barks)

void define_kennels(Types& types) {
    types.process<TextKennel, Fill, Rearm, Bark, Reserve>("text");
    types.process<TreeKennel, Fill, Rearm, Bark, Reserve>("tree");
    types.process<ListsKennel, Fill, Rearm, Bark, Reserve>("lists");
}

class FlatRecords : public testing::Test {
protected:
    static constexpr std::size_t count = 300;

    FlatRecords() {
        static const ModuleHash kennels = add_test_module(&module_entry<define_kennels>);
        counting_activity = &roomy.workspace.activity;
        log(event::UseProtocol{newest_protocol});
        request(request::Prepare{kennels, 1});
        request(request::Switch{kennels, 1});
    }

    void TearDown() override {
        const auto saved = [](runtime::ShardState& shard) {
            Buffer bytes;
            runtime::save_tables(shard, bytes);
            for (std::size_t place = 0; place < shard.processes.size(); ++place)
                runtime::save_record(shard.processes, place, shard.ran, bytes);
            return std::string(bytes.view());
        };
        EXPECT_TRUE(saved(roomy.parent) == saved(cold.parent));
    }

    void log(const auto& event) {
        for (Family* const copy : {&roomy, &cold}) copy->log(copy->parent, event);
    }
    void request(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        log(event::Request{{}, 1, payload.view()});
    }
    void send_to_all(std::string_view type, const auto& message) {
        for (std::size_t key = 0, sent = 0; sent < count; ++key) {
            const std::string name = fmt::format("{}/{}", type, key);
            if (first_shard_of(name, shard_count) != 0) continue;
            request(request::Input{name, producer_id("p"), ++seqs_[name], encode_message(message)});
            ++sent;
        }
    }
    void pass(Duration time, Duration step = 250ms) {
        for (; time > Duration{}; time -= step) {
            roomy.now = cold.now += step;
            log(event::Tick{});
        }
    }

    // Null for one that rests.
    [[nodiscard]] std::vector<const void*> objects() const {
        std::vector<const void*> found;
        for (std::size_t place = 0; place < table.size(); ++place) found.push_back(table.state_at(place).object);
        return found;
    }
    [[nodiscard]] std::size_t resting() const {
        return std::ranges::count_if(std::views::iota(std::size_t{0}, table.size()),
                                     [&](std::size_t place) { return table.rests(place); });
    }
    [[nodiscard]] std::size_t folded() const {
        return std::ranges::count_if(std::views::iota(std::size_t{0}, table.size()),
                                     [&](std::size_t place) { return table.is_folded(place); });
    }
    [[nodiscard]] std::uint64_t barks() const {
        std::uint64_t all = 0;
        table.peek_at_each([&](const runtime::Process& process) {
            Buffer saved;
            process.save_state(saved);
            TextKennel kennel;
            EXPECT_TRUE(decode_value(saved.view(), kennel));
            all += kennel.barks;
        });
        return all;
    }
    [[nodiscard]] const ProcessMemory& memory() const { return roomy.workspace.records.memory(); }

    const WallTime start{500'000h};
    Family roomy{{}, {}, start};
    Family cold{{}, {}, start, {.memory_bytes = 0, .run_bytes = 4096}};
    const runtime::ProcessTable& table = roomy.parent.processes;

private:
    std::map<std::string, std::uint64_t> seqs_;
};

TEST_F(FlatRecords, AStormMovesNoQuietProcessAndTakesNoMemory) {
    send_to_all("text", Rearm{900});
    pass(20s);
    ASSERT_EQ(table.unsettled_count(), 0);
    const std::vector<const void*> before = objects();
    const std::uint64_t resident = memory().resident();
    send_to_all("text", Rearm{900});
    EXPECT_EQ(table.unsettled_count(), 0);
    pass(20s);
    EXPECT_EQ(table.unsettled_count(), 0);
    EXPECT_EQ(objects(), before);
    EXPECT_EQ(resting(), 0);
    EXPECT_EQ(memory().resident(), resident);
    EXPECT_EQ(std::ranges::count_if(std::views::iota(std::size_t{0}, count),
                                    [&](std::size_t place) { return cold.parent.processes.rests(place); }),
              count);
}

TEST_F(FlatRecords, AProcessIsFoldedForAsLongAsItIsQuiet) {
    send_to_all("text", Rearm{900});
    pass(20s);
    EXPECT_EQ(folded(), count);
    const std::uint64_t resident = memory().resident();
    send_to_all("text", Rearm{900});
    EXPECT_EQ(folded(), count);
    pass(1s);
    send_to_all("text", Rearm{900});
    EXPECT_EQ(folded(), 0);
    EXPECT_GT(memory().resident(), resident + count * sizeof(runtime::Process));
    pass(60s);
    EXPECT_EQ(folded(), count);
    EXPECT_EQ(memory().resident(), resident);
}

TEST_F(FlatRecords, AFoldedProcessKeepsTheMessagesOfItsOwnTimers) {
    send_to_all("text", Rearm{30, 100});
    pass(29s);
    EXPECT_EQ(folded(), count);
    EXPECT_EQ(barks(), 0);
    pass(1s);
    EXPECT_EQ(barks(), count);
}

TEST_F(FlatRecords, ATimeThatAFoldCannotHoldKeepsTheRecordWhole) {
    send_to_all("text", Rearm{std::chrono::seconds(std::chrono::years(300)).count()});
    pass(60s);
    EXPECT_EQ(folded() + resting(), 0);
}

TEST_F(FlatRecords, FoldedProcessesKeepTheirOwnProducers) {
    for (std::uint64_t seq = 1; seq <= 3; ++seq) {
        for (std::size_t key = 0; key < count; ++key) {
            const std::string name = fmt::format("text/{}", key);
            if (first_shard_of(name, shard_count) == 0)
                request(request::Input{name, producer_id(name), seq, encode_message(Rearm{900})});
        }
        pass(5s);
        EXPECT_EQ(folded(), table.size());
    }
    table.peek_at_each([](const runtime::Process& process) {
        EXPECT_EQ(process.producers.numbering(producer_id(process.name())).seq, 3);
    });
}

TEST_F(FlatRecords, OneThatHasOnlyBeenStartedRestsUntilItRunsAgain) {
    send_to_all("text", Fill{10});
    pass(20s);
    EXPECT_EQ(resting(), count);
    send_to_all("text", Fill{20});
    pass(20s);
    EXPECT_EQ(resting(), 0);
}

TEST_F(FlatRecords, StatesWithManyBlocksRest) {
    for (const std::string_view type : {"tree", "lists"}) send_to_all(type, Rearm{900});
    pass(20s);
    EXPECT_EQ(resting(), 2 * count);
}

TEST_F(FlatRecords, AStateThatMayHaveReservedMuchRestsUntilItHasRunWithout) {
    send_to_all("text", Rearm{900});
    send_to_all("text", Reserve{32'768});
    pass(20s);
    EXPECT_EQ(resting(), count);
    send_to_all("text", Reserve{100});
    pass(20s);
    EXPECT_EQ(resting(), 0);
}

TEST_F(FlatRecords, TheMessagesOfTimersCountTowardsTheBudget) {
    constexpr std::uint32_t long_text = 32'768;
    send_to_all("text", Rearm{900, long_text});
    pass(20s);
    EXPECT_EQ(resting(), count);
    send_to_all("text", Fill{1000});
    send_to_all("text", Fill{1000});
    pass(1s);
    EXPECT_GT(memory().resident(), count * long_text);
}

TEST_F(FlatRecords, SettledProcessesRestOnceTheNodeIsShortOfMemory) {
    send_to_all("text", Rearm{60});
    pass(20s);
    roomy.workspace.records.set_budget(memory().resident() / 2);
    pass(20s);
    EXPECT_GT(resting(), count / 2);
    EXPECT_EQ(barks(), 0);
    pass(21s);
    EXPECT_EQ(barks(), count);
}

TEST_F(FlatRecords, OnlyAsManyLargeStatesRestAsMustForTheBudget) {
    send_to_all("text", Rearm{900});
    send_to_all("text", Fill{2000});
    send_to_all("text", Fill{2000});
    HeapShelf shelf;
    const BinPtr bin = shelf.take_bin();
    const SnapshotOptions options;
    runtime::Snapshotter snapshotter(roomy.parent, {}, options);
    snapshotter.begin({0, bin->number()});
    while (!snapshotter.write_piece(shelf)) continue;
    pass(30s);
    ASSERT_EQ(resting(), 0);
    const std::uint64_t budget = memory().resident() * 9 / 10;
    roomy.workspace.records.set_budget(budget);
    pass(30s);
    EXPECT_LE(memory().awake, budget * 3 / 4);
    EXPECT_LT(resting(), count / 2);
}

TEST_F(FlatRecords, AWatchdogThatIsPutOffFiresOnceAndOnTime) {
    for (int second = 0; second < 20; ++second) {
        send_to_all("text", Rearm{5});
        pass(1s);
    }
    pass(3750ms);
    EXPECT_EQ(barks(), 0);
    pass(250ms);
    EXPECT_EQ(barks(), count);
}

TEST_F(FlatRecords, TheQueueIsNotWokenForAWatchdogThatIsPutOffEachSecond) {
    send_to_all("text", Rearm{5});
    pass(1s);
    const std::uint64_t insertions = roomy.parent.timers.insertions();
    for (int second = 0; second < 20; ++second) {
        send_to_all("text", Rearm{5});
        pass(1s);
    }
    EXPECT_LT(roomy.parent.timers.insertions() - insertions, count);
}

TEST_F(FlatRecords, AQuietProcessThatRepliesRestsAtOnce) {
    send_to_all("text", Rearm{900});
    pass(20s);
    send_to_all("text", Fill{10, true});
    EXPECT_EQ(resting(), count);
}

TEST_F(FlatRecords, SweepsReachASettledProcessThatHasSinceReplied) {
    send_to_all("text", Fill{1000});
    pass(20s);
    ASSERT_EQ(table.unsettled_count(), 0);
    send_to_all("text", Fill{1000, true});
    send_to_all("text", Fill{1000});
    const auto replies = [&] {
        std::size_t kept = 0;
        table.peek_at_each([&](const runtime::Process& each) { kept += each.producers.has_replies() ? 1 : 0; });
        return kept;
    };
    pass(20s);
    EXPECT_EQ(replies(), count);
    pass(runtime::limits::earlier_reply_age + 2min, 10s);
    EXPECT_EQ(replies(), 0);
}

TEST_F(FlatRecords, ASnapshotShowsWhatSettledStatesHaveGrownTo) {
    constexpr std::uint32_t grown = 10'000;
    send_to_all("text", Rearm{900});
    send_to_all("text", Fill{grown});
    pass(20s);
    HeapShelf shelf;
    const BinPtr bin = shelf.take_bin();
    const SnapshotOptions options;
    runtime::Snapshotter snapshotter(roomy.parent, {}, options);
    snapshotter.begin({0, bin->number()});
    while (!snapshotter.write_piece(shelf)) continue;
    pass(20s);
    EXPECT_GT(memory().awake, count * grown);
}

TEST(Receivers, ComeInTheOrderOfTheirNamesWithinATurn) {
    using namespace std::string_literals;
    std::vector<std::string> names{"m/",          "m/\0"s,       "m/\0\0"s,       "m/1",        "m/12345678",
                                   "m/123456789", "m/12345678a", "m/1234567\xff", "m/\xc3\xa9", "m/z"};
    std::vector<runtime::Receivers::Receiver> listed;
    for (const std::string& name : std::views::reverse(names)) listed.push_back({7, name});
    const runtime::Receivers receivers(listed);
    std::ranges::sort(names);
    for (std::size_t place = 0; place < names.size(); ++place) EXPECT_EQ(receivers.name_at(place), names[place]);
}

}  // namespace
}  // namespace tandem::rig
