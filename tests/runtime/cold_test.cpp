// Processes on disk. Every story has them, since the rig's backup has no memory for any. These are about what that
// costs, and about shards too large to walk in one entry.
#include <fmt/format.h>

#include <random>

#include "runtime/family.hpp"
#include "runtime/fixture.hpp"
#include "support/known_bug.hpp"

namespace tandem::rig {
namespace {

class CountingFile final : public HeapSpillFile {
public:
    void read(std::uint64_t offset, std::span<char> into) override {
        ++reads;
        bytes_read += into.size();
        unannounced += announced_.erase(offset) == 0 ? 1 : 0;
        HeapSpillFile::read(offset, into);
    }
    void prefetch(std::uint64_t offset, std::size_t /*length*/) override { announced_.insert(offset); }

    std::size_t reads = 0;
    std::size_t bytes_read = 0;
    std::size_t unannounced = 0;

private:
    std::set<std::uint64_t> announced_;
};

// Two copies of one large shard, stepped by hand. One has memory for a tenth of it.
class ColdShard : public testing::Test {
protected:
    static constexpr std::size_t count = 10'000;
    static constexpr std::int64_t ballast = 1000;
    static constexpr std::size_t budget = count * ballast / 10;

    explicit ColdShard(Protocol protocol = newest_protocol) {
        for (int key = 0; names.size() < count; ++key) {
            if (const std::string name = fmt::format("w/{}", key); first_shard_of(name, shard_count) == 0)
                names.push_back(name);
        }
        log(event::UseProtocol{protocol});
    }

    void log(const auto& event) {
        for (Family* const copy : {&warm, &cold}) copy->log(copy->parent, event);
    }
    void request(const auto& request, std::uint64_t id = 1) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        log(event::Request{{}, id, payload.view()});
    }
    // The cold copy's answer, which lasts until the next.
    answer::Any ask(const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        warm.log(warm.parent, event::Request{{}, 1, payload.view()});
        outputs = cold.log(cold.parent, event::Request{{}, 1, payload.view()});
        return last_answer_in(outputs);
    }
    void run(const std::string& name, std::vector<Action> actions) {
        request(request::Input{name, producer_id("p"), ++seqs[name], encode_message(Script{std::move(actions)})});
    }
    void pass(Duration time, Duration step) {
        for (; time > Duration{}; time -= step) {
            warm.now = cold.now += step;
            log(event::Tick{});
        }
    }
    void expect_copies_alike() {
        const auto saved = [](runtime::ShardState& shard) {
            Buffer bytes;
            runtime::save_tables(shard, bytes);
            for (std::size_t place = 0; place < shard.processes.size(); ++place)
                runtime::save_record(shard.processes, place, shard.ran, bytes);
            return std::string(bytes.view());
        };
        EXPECT_TRUE(saved(warm.parent) == saved(cold.parent));
    }
    [[nodiscard]] std::size_t count_of(const auto& is_counted) const {
        std::size_t found = 0;
        cold.parent.processes.peek_at_each([&](const runtime::Process& each) { found += is_counted(each) ? 1 : 0; });
        return found;
    }
    [[nodiscard]] const ProcessMemory& memory() const { return cold.workspace.records.memory(); }

    const WallTime start{500'000h};
    std::shared_ptr<CountingFile> file = std::make_shared<CountingFile>();
    Family warm{{}, {}, start};
    Family cold{{}, {}, start, {file, budget, 16 * runtime::limits::kib}};
    std::vector<std::string> names;
    std::string outputs;
    std::map<std::string, std::uint64_t> seqs;
    SendNumber parcels = 0;
};

TEST_F(ColdShard, KeepsToItsBudgetAndItsFileLevelsOff) {
    for (const std::string& name : names) run(name, {{grow, ballast}});
    std::mt19937 random(1);
    for (std::size_t event = 0; event < 4 * count; ++event) {
        warm.now = cold.now += 5ms;
        run(names[random() % count], {{add, 1}});
        ASSERT_LT(memory().resident(), budget + budget / 10);
    }
    EXPECT_LT(file->contents.size(), 2 * count * ballast);
    expect_copies_alike();
}

TEST_F(ColdShard, LeavesItsBusyProcessesAwake) {
    for (const std::string& name : names) {
        warm.now = cold.now += 1ms;
        run(name, {{grow, ballast}});
        run(names[0], {{add, 1}});
        ASSERT_FALSE(cold.parent.processes.rests(0));
    }
}

TEST_F(ColdShard, IsSweptListedAndSplitWithoutBeingRead) {
    for (const std::string& name : names) run(name, {{grow, ballast}, {emit, 2, "x"}, {after, 3'600'000}, {add, 1}});
    ASSERT_GT(memory().on_disk, 5 * budget);
    file->reads = 0;
    pass(70s, 200ms);
    request(request::List{.order = ProcessOrder::busiest, .limit = 5});
    request(request::ListProducers{});
    request(request::ForgetProducer{producer_id("another")});
    request(request::Read{name_on(0, 0, "job")});
    cold.divide();
    cold.inherit();
    EXPECT_LE(file->reads, 5);
    EXPECT_GT(cold.child.processes.size(), count / 3);
}

// These count bytes, since the pauses that they stand for need gigabytes, or cores that run short.
using KnownBugLargeShard = ColdShard;

TEST_F(KnownBugLargeShard, SplitsWithoutRewritingAWholeBacklogInOneEntry) {
    request(request::PutConsumer{{"c"}});
    for (std::size_t place = 0; place < 4000; ++place) run(names[place], {{emit, 1, std::string(ballast, 'x')}});
    const runtime::Backlog& backlog = warm.parent.consumers->by_name.at("c").backlog;
    warm.divide();
    std::size_t rewritten = 0;
    for (const runtime::BlockPtr& block : backlog.blocks())
        rewritten += block->made_in == warm.parent.position.index ? block->bytes : 0;
    KNOWN_BUG(EXPECT_LT(rewritten, backlog.bytes() / 2));
}

TEST_F(KnownBugLargeShard, WakesALargeStateOverSeveralEntries) {
    run(names[0], {{grow, 12'000'000}});
    pass(10s, 200ms);
    file->bytes_read = 0;
    run(names[0], {{add, 1}});
    KNOWN_BUG(EXPECT_LT(file->bytes_read, 6'000'000));
}

using KnownBugLargeState = ColdShard;

TEST_F(KnownBugLargeState, IsConvertedOverSeveralEntries) {
    run(names[0], {{grow, 12'000'000}});
    request(request::Prepare{second_version, 1});
    KNOWN_BUG(EXPECT_TRUE(is<answer::Unfinished>(ask(request::Switch{second_version, 1}))));
}

TEST_F(KnownBugLargeShard, IsBackedUpWithoutASecondCopyInMemoryThoughEveryStateChanges) {
    for (const std::string& name : names) run(name, {{grow, ballast}});
    pass(10s, 200ms);
    const ProcessMemory& used = warm.workspace.records.memory();
    const std::uint64_t before = used.resident();
    request(request::OpenCut{CutId{1}});
    request(request::AdvanceCut{CutId{1}, CutStep::take});
    for (const std::string& name : names) run(name, {{add, 1}});
    KNOWN_BUG(EXPECT_LT(used.resident(), before + count * ballast / 2));
}

TEST_F(ColdShard, LetsProcessesRestThatAreHeldAndFiresTheirTimersAfterwards) {
    const auto signal_all = [&](std::uint8_t hops) {
        for (const std::string& name : names) {
            Buffer letter;
            wire::put_frame<runtime::letter::Any>(letter, runtime::letter::Pressure{name, name_on(1), {hops}});
            log(event::Message{1, ++parcels, letter.view()});
        }
    };
    for (const std::string& name : names) run(name, {{grow, ballast}, {after, 1000}, {emit, 1}});
    signal_all(1);
    pass(40s, 200ms);
    EXPECT_LT(memory().resident(), budget + budget / 10);
    EXPECT_EQ(cold.parent.timers.next_due(), WallTime::max());
    expect_copies_alike();
    signal_all(0);
    pass(1s, 200ms);
    EXPECT_EQ(count_of([](const runtime::Process& each) { return each.latest_record() == 1; }), count);
    expect_copies_alike();
}

// The shard waits for all that one entry reads, so that must not grow with its size.
TEST_F(ColdShard, ForgetsAProducerWithoutReadingAllItsProcessesInOneEntry) {
    for (const std::string& name : names) run(name, {{grow, ballast}});
    file->reads = 0;
    request(request::ForgetProducer{producer_id("p")});
    EXPECT_LT(file->reads, count / 4);
    const std::string message = encode_message(Script{{{emit, 1}}});
    const request::Input anew{names.front(), producer_id("p"), 1, message};
    EXPECT_TRUE(is<answer::Busy>(ask(anew)));
    EXPECT_TRUE(is<answer::Unfinished>(ask(request::OpenCut{.cut = CutId{1}})));
    EXPECT_TRUE(std::get<answer::Producers>(ask(request::ListProducers{})).producers.empty());
    pass(10ms, 1ms);
    EXPECT_EQ(count_of([](const runtime::Process& each) { return each.producers.empty(); }), count);
    EXPECT_TRUE(is<answer::Saved>(ask(anew)));
    expect_copies_alike();
}

TEST_F(ColdShard, ListsItsProducersWithoutReadingAllItsProcessesInOneEntry) {
    for (const std::string& name : names) {
        run(name, {{grow, ballast}});
        request(request::Input{name, producer_id("q"), 1, encode_message(Script{})});
    }
    answer::Any listed = answer::Unfinished{};
    for (int slice = 0; slice < 10 && is<answer::Unfinished>(listed); ++slice) {
        file->reads = 0;
        listed = ask(request::ListProducersInSlices{7});
        EXPECT_LT(file->reads, count / 4);
    }
    ASSERT_EQ(std::get<answer::Producers>(listed).producers.size(), 2);
    for (const ProducerSummary& each : std::get<answer::Producers>(listed).producers) EXPECT_EQ(each.processes, count);
}

TEST_F(ColdShard, DoesNotCountSpilledMailAsMemory) {
    run(names[0], {});
    log(event::Divergence{names[0], "it parks"});
    for (int input = 0; input < 30; ++input) run(names[0], {{add, 1, std::string(100'000, 'x')}});
    pass(10s, 200ms);
    EXPECT_LT(memory().resident(), budget);
}

TEST_F(ColdShard, LetsParkedProcessesRest) {
    for (const std::string& name : names) {
        run(name, {{grow, ballast}});
        log(event::Divergence{name, "it parks"});
        run(name, {{add, 1}});
        run(name, {{after, 1}, {emit, 1}});
    }
    pass(40s, 200ms);
    EXPECT_LT(memory().resident(), 2 * budget);
    EXPECT_EQ(std::get<answer::Processes>(ask(request::List{.which = request::Listed::parked, .limit = 10})).matching,
              count);
    for (const std::string& name : names) request(request::Resume{name, false, producer_id("once")});
    pass(2s, 100ms);
    EXPECT_EQ(count_of([](const runtime::Process& each) { return each.latest_record() == 1; }), count);
    expect_copies_alike();
}

TEST_F(ColdShard, IsCheckedForADeployWithoutMuchOfItBeingReadInOneEntry) {
    for (const std::string& name : names) run(name, {{grow, 2 * ballast}});
    pass(3s, 1s);
    const auto requests_until_it_passes = [&](const auto& check) {
        int requests = 1;
        for (request(check, requests); !cold.parent.surveys.empty();) request(check, ++requests);
        return requests;
    };
    const request::Check binding{second_version};
    EXPECT_GE(requests_until_it_passes(request::DryCheck{binding}), 20);
    EXPECT_GE(requests_until_it_passes(binding), 5);
    EXPECT_TRUE(cold.parent.expects_deploy());
    expect_copies_alike();
}

TEST_F(ColdShard, FetchesTheProcessesOfATickTogetherAndFiresEachOnce) {
    std::mt19937 random(1);
    for (const std::string& name : names)
        run(name, {{grow, ballast}, {after, static_cast<std::int64_t>(1000 + random() % 9000)}, {add, 1}});
    file->reads = file->unannounced = 0;
    pass(2s, 100ms);
    EXPECT_GT(file->reads, count / 20);
    EXPECT_LT(file->unannounced, file->reads / 10);
    pass(9s, 100ms);
    EXPECT_EQ(count_of([](const runtime::Process& process) { return process.events == 2; }), count);
    expect_copies_alike();
}

TEST_F(ColdShard, LosesItsOldRepliesAFewWithEachEntry) {
    const auto with_replies = [&] {
        return count_of([](const runtime::Process& process) { return process.producers.has_replies(); });
    };
    for (const std::string& name : names) run(name, {{grow, ballast}, {reply, 10}});
    file->reads = 0;
    pass(runtime::limits::latest_reply_age - 10s, 1s);
    EXPECT_EQ(file->reads, 0);
    EXPECT_EQ(with_replies(), count);
    for (int second = 0; second < 70; ++second) {
        warm.parent.processes.take_changes();
        pass(1s, 1s);
        const runtime::PlaceSet changed = warm.parent.processes.take_changes();
        EXPECT_FALSE(changed.contains(0) && changed.contains(count / 2));
        if (second % 10 == 5) expect_copies_alike();
    }
    EXPECT_EQ(with_replies(), 0);
}

TEST_F(ColdShard, KeepsEndedProcessesOnDiskUntilTheirRecordsExpire) {
    for (const std::string& name : names) run(name, {{emit, 1, std::string(ballast, 'x')}, {exit}});
    EXPECT_LT(memory().resident(), budget + budget / 10);
    file->reads = 0;
    pass(runtime::limits::output_age - 10s, 1s);
    EXPECT_EQ(file->reads, 0);
    for (int round = 0; round < 7; ++round) {
        pass(10s, 1s);
        expect_copies_alike();
    }
    EXPECT_EQ(cold.parent.last_records.size(), count);
}

struct ColdShardOfProtocol10 : ColdShard {
    ColdShardOfProtocol10() : ColdShard(oldest_protocol) {}
};

TEST_F(ColdShardOfProtocol10, LetsAProcessRestThatWasOncePaced) {
    for (const std::string& name : names) {
        run(name, {{grow, ballast}});
        log(event::Note{wire::encode(runtime::NoteKind::pace) + wire::encode(runtime::protocol_10::Pace{name, 5})});
    }
    pass(1s, 100ms);
    ASSERT_EQ(count_of([](const runtime::Process& process) { return process.ties != nullptr; }), count);
    EXPECT_LT(memory().resident(), budget + budget / 10);
    expect_copies_alike();
}

using ColdStory = Story;

TEST_F(ColdStory, AnErasedProcessLeavesNothingInTheFile) {
    const auto snapshot_both = [&] {
        rig.finish_snapshots();
        for (const bool primary : {true, false}) rig.snapshot_of(0, primary);
    };
    for (int round = 0; round < 3; ++round) {
        rig.run(a, {{emit, 20, "secret"}});
        rig.run(beside_a, {{add, 1}});
    }
    ASSERT_THAT(rig.cold_file->contents, HasSubstr("secret"));
    rig.ask(0, request::Erase{a});
    snapshot_both();
    EXPECT_THAT(rig.cold_file->contents, testing::Not(HasSubstr("secret")));
    EXPECT_EQ(rig.state(beside_a).total, 3);
}

TEST_F(ColdShard, MovesOthersOutOfTheRunsThatHeldAnErasedProcess) {
    const std::string& erased = names[count / 2];
    for (const std::string& name : names) run(name, {{grow, ballast}, {emit, 1, name == erased ? "secret" : ""}});
    request(request::Erase{erased});
    while (cold.workspace.records.wipe_a_free_page()) continue;
    ASSERT_NE(file->contents.find("secret"), std::string::npos);
    cold.parent.residency.begin_purge();
    while (!cold.parent.residency.purge_piece(runtime::limits::mib)) continue;
    EXPECT_EQ(file->contents.find("secret"), std::string::npos);
    expect_copies_alike();
}

TEST(ColdFile, ThatIsDamagedStopsOnlyItsCopy) {
    Rig rig;
    const std::string name = name_on(0);
    rig.run(name, {{grow, 500}, {add, 1}});
    rig.finish_snapshots();
    for (char& byte : rig.cold_file->contents) byte ^= 1;
    rig.run(name, {{add, 1}});
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("fails its checksum")));
    EXPECT_EQ(rig.state(name).total, 2);
}

}  // namespace
}  // namespace tandem::rig
