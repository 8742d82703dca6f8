#include "gateway/service_secrets.hpp"

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "fixture.hpp"
#include "support/temp_folder.hpp"

namespace tandem::gateway {
namespace {

using testing::HasSubstr;
using testing::Not;

const ServicePlace market{"market", "https://market.example", {"Authorization: Bearer hush-hush", "Tenant: 7"}};

TEST(SealedHeaders, OpenOnlyWithTheirKeyAndForTheirUrl) {
    BoxConfig config{.admin_token = "the first", .sealing_key = "the key"};
    ServicePlace sealed = with_sealed_headers(market, config, {});
    EXPECT_THAT(wire::encode(sealed), Not(HasSubstr("hush")));
    config.admin_token = "a new one";
    EXPECT_EQ(with_open_headers(sealed, config), market);
    EXPECT_EQ(with_open_headers(sealed, {.sealing_key = "another"}), std::nullopt);
    sealed.url = "https://elsewhere.example";
    EXPECT_EQ(with_open_headers(sealed, config), std::nullopt);
}

TEST(SealedHeaders, OfAnEarlierClusterUseItsAdminTokenWhichCanBecomeTheKey) {
    const ServicePlace sealed = with_sealed_headers(market, {.admin_token = "the first"}, {});
    EXPECT_EQ(with_open_headers(sealed, {.admin_token = "a new one"}), std::nullopt);
    EXPECT_EQ(with_open_headers(sealed, {.admin_token = "a new one", .sealing_key = "the first"}), market);
    EXPECT_EQ(with_open_headers(market, {}), market);
}

// Five boxes with no `sealing_key`, just upgraded, which take their steps in turn.
struct KeyHolders : testing::Test {
    KeyHolders() {
        map.later.since_9.services.push_back(market);
        for (BoxId box = 0; box < 5; ++box) {
            map.boxes.push_back({.state = BoxState::up, .enlisted = true});
            configs[box] = {.self = box, .admin_token = "the first", .keys = {.private_key = std::to_string(box)}};
        }
    }

    bool step(BoxId box) {
        const auto change = next_sealing_step(map, configs.at(box));
        return change && !apply_change(map, *change);
    }
    void expect_that_all_come_to_open_them() {
        for (int round = 0; round < 3; ++round) {
            for (const auto& [box, config] : configs) step(box);
        }
        EXPECT_THAT(wire::encode(map), Not(HasSubstr("hush")));
        for (const auto& [box, config] : configs) {
            EXPECT_EQ(with_open_headers(place(), config), market) << box;
            EXPECT_FALSE(step(box)) << box;
        }
    }
    ServicePlace& place() { return map.later.since_9.services.front(); }

    Map map;
    std::map<BoxId, BoxConfig> configs;  // Of those that run.
};

TEST_F(KeyHolders, OpenHeadersThoughTheirAdminTokensDiffer) {
    configs[0].admin_token = "a new one";
    configs[4].admin_token = "a third";
    expect_that_all_come_to_open_them();
    EXPECT_EQ(place().header_count(), market.headers.size());
    place().url = "https://elsewhere.example";
    for (const auto& [box, config] : configs) EXPECT_EQ(with_open_headers(place(), config), std::nullopt);
}

TEST_F(KeyHolders, DoNotNeedTheBoxThatWasQuickest) {
    configs[0].admin_token = "a new one";
    for (int count = 0; count < 3; ++count) step(0);
    configs.erase(0);
    map.boxes[0].state = BoxState::down;
    expect_that_all_come_to_open_them();
}

TEST_F(KeyHolders, OutlastAChangeOfEveryTokenAtOnceAndThenOfEveryKey) {
    expect_that_all_come_to_open_them();
    const BoxConfig before = configs[0];
    for (auto& [box, config] : configs) config.admin_token = "a new one";
    expect_that_all_come_to_open_them();
    for (auto& [box, config] : configs) config.keys.private_key += " rotated";
    expect_that_all_come_to_open_them();
    EXPECT_EQ(with_open_headers(place(), before), std::nullopt);
}

TEST_F(KeyHolders, GetNoCopyFromBoxesWithASealingKey) {
    ASSERT_TRUE(step(0));
    const BoxConfig listed = configs[0];
    for (auto& [box, config] : configs) config.sealing_key = "the key";
    expect_that_all_come_to_open_them();
    EXPECT_EQ(with_open_headers(place(), listed), std::nullopt);
}

struct ServiceSecrets : GatewayTest {
    [[nodiscard]] Map map_on_disk(BoxId box) const {
        return *decode_map(MapJournal(cluster.data(box), cluster.config(box)).found());
    }
};

TEST_F(ServiceSecrets, AreOnNoDiskInTheClear) {
    ASSERT_EQ(insist({"PUT", "/v1/services/market", R"({"url":"http://127.0.0.1:9","headers":["A: hush"]})"}).status,
              200);
    cluster.stop_all();
    const Map map = map_on_disk(1);
    ASSERT_EQ(map.later.since_9.services.size(), 1);
    EXPECT_THAT(wire::encode(map), Not(HasSubstr("hush")));
}

TEST_F(ServiceSecrets, LeaveNoMapFromBeforeTheirSealing) {
    ASSERT_EQ(insist({"PUT", "/v1/services/market", R"({"url":"http://127.0.0.1:9","headers":["A: hush"]})"}).status,
              200);
    for (const char* name : {"map.0", "map.1"}) {
        EXPECT_TRUE(support::eventually([&] {
            const support::TempFolder alone;
            std::filesystem::copy_file(cluster.data(1) / name, alone / name);
            const auto map = decode_map(read_journaled_map(alone.path()));
            return map && !map->later.since_9.services.empty();
        })) << name;
    }
}

TEST_F(ServiceSecrets, ThatWereSetBeforeTheUpgradeAreSealed) {
    cluster.stop_all();
    Map earlier = map_on_disk(0);
    earlier.version += 100;
    earlier.later.since_9.services.push_back(market);
    for (const BoxId box : cluster.boxes())
        MapJournal(cluster.data(box), cluster.config(box)).write(encode_map(earlier));
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_TRUE(support::eventually([&] { return wire::encode(map_on_disk(1)).find("hush") == std::string::npos; }));
    EXPECT_EQ(with_open_headers(map_on_disk(1).later.since_9.services.at(0), cluster.config(1)), market);
    for (const BoxId box : cluster.boxes()) {
        for (const char* name : {"map.0", "map.1"}) {
            const std::filesystem::path file = cluster.data(box) / name;
            EXPECT_TRUE(support::eventually([&] { return os::read_file(file).find("hush") == std::string::npos; }))
                << file;
        }
    }
}

}  // namespace
}  // namespace tandem::gateway
