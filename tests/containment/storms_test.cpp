// Many handlers fail at once, as when a table that they all read is bad.
#include "base/os/file.hpp"
#include "fixture.hpp"

namespace tandem::containment {
namespace {

class Storm : public Contained, public testing::WithParamInterface<Way> {
protected:
    std::int64_t parked() { return cluster.status().at("parked").as_int64(); }
    std::size_t node_deaths() {
        std::size_t deaths = 0;
        for (const BoxId box : cluster.boxes()) {
            const std::string log = os::read_file(cluster.log(box));
            for (std::size_t at = 0; (at = log.find("starting it again", at + 1)) != std::string::npos;) ++deaths;
        }
        return deaths;
    }
};

TEST_P(Storm, AHundredInOneLargeShardEachParkAsTheyWere) {
    constexpr int culprits = 100;
    const auto culprit = [](int key) { return fmt::format("account/{{one}}{}", key); };
    for (int key = 0; key < culprits; ++key) client.send(culprit(key), Grow{mib * 128 / culprits});
    for (int key = 0; key < culprits; ++key) client.send(culprit(key), Add{5});
    client.flush();
    Bystanders bystanders(cluster);

    for (int key = 0; key < culprits; ++key) client.call(culprit(key), Misbehave{GetParam(), "as asked"});
    expect_no_long_pause(bystanders);
    EXPECT_TRUE(eventually([&] { return parked() == culprits; }));
    for (const int key : {0, 1, culprits - 1}) {
        EXPECT_THAT(await_parking(culprit(key)), HasSubstr(culprit(key) + " on Misbehave"));
        EXPECT_EQ(summary_of(culprit(key)).at("records"), 0);
        EXPECT_THAT(cluster.tandem({"resume", culprit(key), "--skip"}), prints());
        EXPECT_EQ(client.ask<Total>(culprit(key), Add{1}).total, 6);
    }
    EXPECT_EQ(client.ask<Total>("account/witness", Add{0}).total, 0);
    EXPECT_EQ(failovers(), 0);
    EXPECT_EQ(figure("divergences"), 0);
    EXPECT_LE(node_deaths(), 4) << "only the first crash may cost a copy its node";
}

INSTANTIATE_TEST_SUITE_P(TheyThrowCrashOrAbort, Storm, testing::Values(Way::throws, Way::crashes, Way::aborts));

TEST_F(Storm, WithAQuarterOfAllProcessesThrowingTheOthersCarryOnAndTheFixGoesThrough) {
    constexpr int meters = 100'000;
    const auto meter = [](int key) { return fmt::format("account/{}", key); };
    Bystanders bystanders(cluster);
    for (int key = 0; key < meters; ++key) {
        if (key % 4 == 0) client.send(meter(key), Misbehave{Way::throws, "no such tariff"});
        client.send(meter(key), Add{1});
    }
    client.flush();
    EXPECT_TRUE(eventually([&] { return parked() == meters / 4; }));
    EXPECT_EQ(total_of(meter(1)), 1);

    ASSERT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints());
    EXPECT_THAT(cluster.tandem({"resume", meter(4)}), prints());
    EXPECT_EQ(client.ask<Total>(meter(4), Add{0}).total, 1000 + 2);
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

}  // namespace
}  // namespace tandem::containment
