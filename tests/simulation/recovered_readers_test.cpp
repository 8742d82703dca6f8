// Whichever copy a recovery goes on from, a consumer's reader skips nothing, and is told of whatever it may get twice.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

struct Word {
    std::int64_t value = 0;
};
TANDEM_FIELDS(Word, value)

struct Echoer {
    std::vector<std::int64_t> heard;
    void on(Context& context, const Word& word) {
        heard.push_back(word.value);
        context.emit(word);
    }
};
TANDEM_FIELDS(Echoer, heard)

void define_echoer(Types& types) {
    types.process<Echoer, Word>("cell");
}

class RecoveredReaders : public testing::TestWithParam<std::uint64_t> {
protected:
    static Options shaped() {
        Options options = with_boxes(11, GetParam());
        options.shards = 1 + GetParam() % 3;
        options.module = Module::linked(&module_entry<&define_echoer>);
        return options;
    }

    void say(Client& client, std::int64_t value) {
        const std::string word = encode_message(Word{value});
        client.call(cluster.shard_of(story.cell),
                    request::Input{story.cell, producer_id(std::to_string(value)), 0, word},
                    [](const answer::Any& /*any*/) {});
    }
    void tell_every_shard(const request::Any& request) {
        for (ShardId shard = 0; shard < cluster.map().shard_count(); ++shard)
            reader.call(shard, request, [](const answer::Any& /*any*/) {});
        ASSERT_TRUE(cluster.run_until([&] { return reader.unanswered() == 0; }));
    }
    void say_and_read(std::int64_t value) {
        say(reader, value);
        ASSERT_TRUE(cluster.run_until([&] { return got.contains(value); })) << value;
    }
    void take(const KeptRecord& record, StreamPosition position) {
        const std::int64_t value = decode_message<Word>(record.message).value_or(Word{}).value;
        EXPECT_TRUE(got.insert(value).second || record.is_perhaps_repeated) << value << " came twice, unannounced";
        EXPECT_GT(position, std::exchange(last, position));
        const std::uint64_t plain_id = record.id_offset + record.number;
        EXPECT_GT(plain_id, std::exchange(last_plain_id, plain_id)) << "a device would drop " << value;
    }
    std::vector<std::int64_t> heard() {
        const auto state = std::make_shared<Echoer>();
        reader.call(cluster.shard_of(story.cell), request::Read{story.cell}, [state](const answer::Any& answer) {
            EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, *state));
        });
        EXPECT_TRUE(cluster.run_until([&] { return reader.unanswered() == 0; }));
        return state->heard;
    }

    Story story{shaped()};
    Cluster& cluster = story.cluster;
    Client& reader = cluster.add_client("reader", story.outsider());
    std::set<std::int64_t> got;
    StreamPosition last;
    std::uint64_t last_plain_id = 0;
};

TEST_P(RecoveredReaders, GetWhatOnlyAPrimaryThatWasCutOffHad) {
    story.expect_loss();
    reader.expect_resets();
    tell_every_shard(request::PutConsumer{{"c"}});
    reader.consume("c", [this](const KeptRecord& record, StreamPosition position) { take(record, position); });
    say_and_read(1);
    cluster.run_for(1s);

    // On some seeds the others get the second word before the cut.
    const BoxId survivor = story.member(0);
    Client& beside_survivor = story.client_at(survivor);
    say(beside_survivor, 2);
    cluster.run_for(GetParam() % 2 == 0 ? Duration{} : cluster.world().random().between(0us, 3000us));
    cluster.partition({survivor});
    cluster.run_for(100ms);
    cluster.power_off(survivor);
    say_and_read(3);
    tell_every_shard(request::Acknowledge{"c", "", last});

    change::Recover recover;
    for (const Member& member : Members(cluster.plan_of(story.cell).members())) {
        if (member.box == survivor) continue;
        cluster.power_off(member.box);
        recover.gone.push_back(cluster.map().boxes[member.box].name);
    }
    cluster.reconnect(survivor);
    cluster.start(survivor);
    cluster.run_for(3s);
    ASSERT_EQ(cluster.change(recover), std::nullopt);
    say_and_read(4);
    EXPECT_THAT(heard(), testing::UnorderedElementsAre(1, 2, 4));
    EXPECT_THAT(got, testing::ElementsAre(1, 2, 3, 4));
    EXPECT_GT(reader.resets(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredReaders, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace tandem::sim
