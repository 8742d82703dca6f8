// What a shard keeps for each process that has ended, for each client of a process, and for each sender of a flood.
#include <fmt/format.h>

#include "runtime/family.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class EndedJobs : public testing::Test {
protected:
    static constexpr std::size_t count = 20'000;

    EndedJobs() {
        log(event::UseProtocol{newest_protocol});
        for (int key = 0; names.size() < count; ++key) {
            if (const std::string name = fmt::format("w/a-job-with-a-rather-long-name-{}", key);
                first_shard_of(name, shard_count) == 0)
                names.push_back(name);
        }
        for (const std::string& name : names) submit(name, 1, {{exit}});
    }

    void log(const auto& event) { family.log(family.parent, event); }
    answer::Any ask(const auto& request, runtime::ShardState& shard) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        outputs = family.log(shard, event::Request{{}, 1, payload.view()});
        return last_answer_in(outputs);
    }
    answer::Any submit(std::string_view name, std::uint64_t seq, std::vector<Action> actions) {
        const bool has_moved =
            family.parent.splitting && Layout(shard_count, Family::halving()).shard_of(name) == Family::child_id;
        return ask(request::Input{name, producer_id("p"), seq, encode_message(Script{std::move(actions)})},
                   has_moved ? family.child : family.parent);
    }
    [[nodiscard]] bool remembers_all() {
        return std::ranges::all_of(
            names, [&](const std::string& name) { return is<answer::Duplicate>(submit(name, 1, {{exit}})); });
    }

    Family family{{}, {}, WallTime(1000h), {.run_bytes = 4096}, /*checks_indexes=*/false};
    std::vector<std::string> names;
    std::string outputs;
};

TEST_F(EndedJobs, TakeLittleMemoryHoweverLongTheirNamesAre) {
    const runtime::RecordStore& store = family.workspace.records;
    EXPECT_LT(store.memory().resident(), 33 * count);
    EXPECT_FALSE(store.has_any_on_disk()) << "running processes would be put to rest";
    EXPECT_TRUE(remembers_all());
    EXPECT_LT(store.memory().resident(), 33 * count);
}

TEST_F(EndedJobs, KeepTheirNumbersThroughASplit) {
    family.divide();
    family.inherit();
    EXPECT_TRUE(remembers_all());
    family.parent.processes.check_indexes();
    family.child.processes.check_indexes();
}

TEST_F(EndedJobs, AreListedByTheirProducerAndGoWithIt) {
    ASSERT_TRUE(is<answer::Saved>(submit(names[7], 2, {{add, 1}})));
    const auto found = std::get<answer::Numbers>(
        ask(request::FindNumbers{.process = "w/", .is_prefix = true, .producer = producer_id("p")}, family.parent));
    ASSERT_THAT(found.numbers, SizeIs(runtime::limits::listed_processes));
    EXPECT_EQ(found.numbers.front().process, std::ranges::min(names));

    ask(request::ForgetProducer{producer_id("p")}, family.parent);
    while (family.parent.is_deleting_producers()) log(event::Tick{});
    EXPECT_EQ(family.parent.processes.size(), 1);
    family.parent.processes.check_indexes();
    EXPECT_EQ(family.workspace.records.memory().on_disk, 0);
}

TEST(PoolOfClients, TakesUnder24BytesForEachInASavedProcess) {
    constexpr std::uint64_t clients = 16;
    runtime::Producers producers;
    for (std::uint64_t input = 0; input < 3 * clients - 4; ++input) {
        const ProducerId client = producer_id(std::to_string(input % clients));
        producers.advance(client, digest_from(hash64(std::to_string(input))));
        producers.set_owner(client, owner_id(input % clients == 5 ? "other" : "head-end"));
        if (input % 2 == 0) producers.note_acknowledged(client, input / clients);
    }
    Buffer saved;
    producers.save(saved);
    EXPECT_LT(saved.size(), 24 * clients);

    runtime::Producers loaded;
    wire::Reader in(saved.view());
    loaded.load(in);
    ASSERT_TRUE(in.ok() && in.done());
    producers.for_each([&](ProducerId client, std::size_t /*bytes*/) {
        EXPECT_EQ(loaded.numbering(client).seq, producers.numbering(client).seq);
        EXPECT_EQ(loaded.owner(client), producers.owner(client));
        EXPECT_EQ(loaded.acknowledged(client), producers.acknowledged(client));
        for (std::uint64_t seq = 1; seq <= 3; ++seq)
            EXPECT_EQ(loaded.digest_of(client, seq), producers.digest_of(client, seq));
    });
}

TEST(Feeding, FindsOneFloodAmongAMillionSingleMessages) {
    runtime::Feeding feeding;
    for (int sender = 0; sender < 1'000'000; ++sender)
        ASSERT_FALSE(feeding.adds_to_flood(fmt::format("meter/{}", sender), 20));
    runtime::Feeding loaded;
    loaded.load(feeding.saved());
    EXPECT_EQ(loaded.saved(), feeding.saved());
    for (int message = 1; message < 32; ++message) loaded.adds_to_flood("flood/1", 20);
    EXPECT_TRUE(loaded.adds_to_flood("flood/1", 20));
    for (int sweep = 0; sweep < 6; ++sweep) loaded.halve();
    EXPECT_THAT(loaded.saved(), IsEmpty());
}

}  // namespace
}  // namespace tandem::rig
