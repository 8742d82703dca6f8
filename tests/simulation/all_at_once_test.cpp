// Broadcasts, changes of a table and deadlines that cross faults and splits. Each house counts what goes wrong.
#include "all_at_once/town.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using town::House;
using town::house_name;

Options town_options(int seed) {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<&town::define>);
    return {.seed = static_cast<std::uint64_t>(seed), .boxes = 5, .shards = 4, .module = module};
}

struct Town : testing::TestWithParam<int> {
    explicit Town(std::uint32_t houses = 40) : houses(houses) {
        settle();
        tell_all(town::MoveIn{});
    }
    ~Town() override {
        EXPECT_EQ(cluster.divergences(), 0);
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
    }

    void settle() {
        cluster.end_faults();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 300s));
    }
    void await_answers() {
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    void tell(std::uint32_t house, const auto& message) { client.send(house_name(house), encode_message(message)); }
    void tell_all(const auto& message) {
        for (std::uint32_t house = 0; house < houses; ++house) tell(house, message);
        await_answers();
    }
    std::optional<std::string> set_edition(std::uint64_t edition, std::size_t bytes = 0) {
        return cluster.set_table("prices", encode_message(town::Prices{edition, std::string(bytes, 'x')}));
    }

    // One every 300 ms or so, while the shards split. Each ends by itself.
    void schedule_faults() {
        ASSERT_EQ(cluster.change(change::SplitShards{16}), std::nullopt);
        Random& random = cluster.world().random();
        for (int turn = 0; turn < 8; ++turn) {
            const auto box = static_cast<BoxId>(random.below(cluster.box_count()));
            cluster.world().after(turn * 300ms + Duration(random.below(300'000)),
                                  [this, box, kind = random.below(9)] { strike(box, kind); });
        }
    }
    void strike(BoxId box, std::uint64_t kind) {
        if (kind < 2) return cluster.pause(box, 300ms);
        if (kind < 4) {
            cluster.partition({box});
            cluster.world().after(300ms, [this, box] { cluster.reconnect(box); });
        } else if (kind == 4) {
            if (Host* const host = cluster.host(box)) host->lane(0).kill_node(0);
        } else {
            for (BoxId each = 0; each < cluster.box_count(); ++each) {
                if ((each != box && kind != 5) || cluster.host(each) == nullptr) continue;  // Five is a blackout.
                cluster.power_off(each);
                cluster.world().after(400ms, [this, each] { cluster.start(each); });
            }
        }
    }
    void outlast_faults() {
        cluster.run_for(4s);
        settle();
        cluster.run_for(10s);
        EXPECT_GE(cluster.map().shard_count(), 16);
    }

    std::vector<House> read_all() {
        std::vector<House> all(houses);
        for (std::uint32_t number = 0; number < houses; ++number) {
            const std::string name = house_name(number);
            client.call(cluster.shard_of(name), request::Read{name}, [&, number](const answer::Any& answer) {
                EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, all[number]));
            });
        }
        await_answers();
        return all;
    }
    std::uint64_t total(std::uint64_t House::*count) {
        std::uint64_t sum = 0;
        for (const House& house : read_all()) sum += house.*count;
        return sum;
    }

    const std::uint32_t houses;
    Cluster cluster{town_options(GetParam())};
    Client& client = cluster.add_client("mayor");
};

TEST_P(Town, BroadcastsArriveOnceAndInOrder) {
    constexpr std::uint32_t times = 300;
    std::map<std::string, std::uint64_t> all_news;
    for (std::uint32_t crier = 0; crier < 6; ++crier) {
        tell(crier, town::Announce{"house/", houses, times});
        all_news[house_name(crier)] = times;
    }
    schedule_faults();
    outlast_faults();
    for (const House& house : read_all()) EXPECT_EQ(house.heard, all_news);
    EXPECT_EQ(total(&House::out_of_order), 0);
}

TEST_P(Town, NoHouseWithTheOldTableHearsOneWithTheNew) {
    tell_all(town::Chat{houses, 400});
    schedule_faults();
    std::uint64_t edition = 0;
    for (const Instant end = cluster.world().now() + 3s; cluster.world().now() < end;) {
        ++edition;
        ASSERT_EQ(set_edition(edition, edition % 5 == 0 ? 600'000 : 0), std::nullopt);
    }
    outlast_faults();
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    settle();
    tell_all(town::MoveIn{});
    EXPECT_EQ(total(&House::edition), houses * edition);
    EXPECT_EQ(total(&House::from_later_edition) + total(&House::editions_gone_back), 0);
}

// Shard 0's word cannot reach the others directly, but its houses' notes still go by way of those that it does reach.
TEST_P(Town, AShardThatShardZeroCannotReachSwitchesOnAnothersWord) {
    tell_all(town::Chat{houses, 400, 4});
    for (std::uint64_t edition = 1; edition <= 30; ++edition) {
        const BoxId first = cluster.map().shards[0].primary().value_or(0);
        const auto other = static_cast<BoxId>((first + 1 + edition % 4) % cluster.box_count());
        cluster.world().after(Duration(cluster.world().random().below(30'000)), [this, first, other] {
            cluster.network().cut(first, other);
            cluster.world().after(60ms, [this, first] { cluster.reconnect(first); });
        });
        ASSERT_EQ(set_edition(edition), std::nullopt);
        cluster.run_for(100ms);
    }
    EXPECT_EQ(total(&House::from_later_edition), 0);
}

TEST_P(Town, NothingSentBeforeADeadlineComesAfterIt) {
    tell_all(town::Chat{houses, 400});
    tell_all(town::Close{40});
    schedule_faults();
    outlast_faults();
    EXPECT_EQ(total(&House::notes), houses * 400);
    EXPECT_EQ(total(&House::closings), houses * 40);
    EXPECT_EQ(total(&House::after_closing) + total(&House::wrong_closings), 0);
}

TEST_P(Town, APlainTimerDoesOvertakeSuchMail) {
    tell_all(town::Chat{houses, 100});
    tell_all(town::Close{40, false});
    cluster.run_for(2s);
    EXPECT_GT(total(&House::after_closing), 0);
}

TEST_P(Town, ADeadlineWaitsForLettersThatStillWaitWithTheirAuthor) {
    constexpr std::uint32_t burst = 300'000;
    tell(0, town::Chat{6, 1, burst});  // Most are for its own group, of which a Tick takes few.
    await_answers();
    tell_all(town::Close{.times = 1, .longest_pause_ms = 1});
    cluster.run_for(20s);
    EXPECT_EQ(total(&House::notes), burst);
    EXPECT_EQ(total(&House::closings), houses);
    EXPECT_EQ(total(&House::after_closing), 0);
}

TEST_P(Town, ADeadlineWaitsBehindTheMailOfAParkedProcess) {
    const std::string name = house_name(0);
    tell(0, town::Close{1});
    tell(0, town::Trip{});
    tell(9, town::Chat{1, 1, 5000});
    cluster.run_for(10s);
    EXPECT_EQ(total(&House::closings), 0);
    client.call(cluster.shard_of(name), request::Resume{name, true}, [](const answer::Any& /*done*/) {});
    cluster.run_for(2s);
    EXPECT_EQ(total(&House::notes), 5000);
    EXPECT_EQ(total(&House::closings), 1);
    EXPECT_EQ(total(&House::after_closing), 0);
}

TEST_P(Town, ATableOfAnotherTypeOrTooLargeIsRefused) {
    EXPECT_THAT(cluster.set_table("prices", encode_message(town::News{})),
                testing::Optional(testing::HasSubstr("no table of this name and type")));
    EXPECT_THAT(set_edition(1, 2U << 20U), testing::Optional(testing::HasSubstr("over the limit of 1 MiB")));
}

// So many that shards spread a broadcast out.
struct City : Town {
    City() : Town(3000) {}
};

TEST_P(City, ABroadcastIsSpreadOverHalfASecond) {
    tell(0, town::Announce{"house/", 0, 1});
    cluster.run_for(200ms);
    const auto has_heard = [](const House& house) { return !house.heard.empty(); };
    EXPECT_THAT(std::ranges::count_if(read_all(), has_heard), testing::AllOf(testing::Gt(0), testing::Lt(houses)));
    cluster.run_for(400ms);
    EXPECT_EQ(std::ranges::count_if(read_all(), has_heard), houses);
}

TEST_P(City, SpreadBroadcastsKeepTheirOrderWithNotesAndDeadlines) {
    constexpr std::uint32_t times = 30;
    tell(0, town::Announce{"house/", houses, times, 200});
    tell(0, town::Chat{houses, 300, 10});
    for (std::uint32_t house = 100; house < 200; ++house) tell(house, town::Close{5});
    schedule_faults();
    outlast_faults();
    for (const House& house : read_all())
        ASSERT_THAT(house.heard, testing::ElementsAre(std::pair(house_name(0), times)));
    EXPECT_EQ(total(&House::out_of_order) + total(&House::after_closing), 0);
    EXPECT_EQ(total(&House::closings), 100 * 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Town, testing::Range(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, City, testing::Range(1, 5));

}  // namespace
}  // namespace tandem::sim
