// What a box that has left its cluster still knows.
#include "cluster/map/map_codec.hpp"
#include "control/control_frames.hpp"
#include "control/exposure.hpp"
#include "control/map_journal.hpp"
#include "gateway/access.hpp"
#include "gateway/service_secrets.hpp"
#include "io/config/keys.hpp"
#include "io/net/links.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// Calls box 0 with a box's own configuration. Null if no map comes.
MapPtr map_told_to(const BoxConfig& config) {
    struct Told : net::LinkHandler {
        void on_packet(Endpoint /*from*/, ByteView packet) override {
            const auto on_expelled = [&](const control_frame::Expelled& expelled) { map = decode_map(expelled.map); };
            wire::for_each_frame<control_frame::Any>(packet, wire::Overloaded{on_expelled, [](const auto&) {}});
        }
        void on_link_fault(Endpoint /*peer*/, net::LinkFault /*fault*/) override {}
        MapPtr map;
    } told;
    net::Listener listener(config);
    net::Links links(listener, net::Service::control);
    EXPECT_TRUE(eventually([&] {
        wire::put_frame<control_frame::Any>(links.outbox({0}), control_frame::Leaving{});
        links.flush();
        links.poll(told);
        return told.map != nullptr;
    }));
    return told.map;
}

TEST(RemovedBox, ItsFileAndDiskGetNoSecretAndSignNoSession) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 4});
    const BoxConfig leaked = cluster.config(3);
    const auto status_for = [&](std::string_view token) {
        return cluster.call(0, {"GET", "/v1/status", "", {{"Authorization", "Bearer " + std::string(token)}}}).status;
    };
    const auto session_signed_by = [&](const MapPtr& map) {
        auto settled = std::make_shared<Map>(*map);
        settled->since_10().removed_before_salt = map->removed_count();
        const gateway::Access access(
            first_token_of(leaked), [&] { return settled; }, [] { return gateway::Currency::current; });
        return access.bearer_for(access.pass_for(access.first_token())).value();
    };
    ASSERT_THAT(cluster.tandem({"box", "drain", "b3"}), prints());
    cluster.kill(3);
    const std::string from_disk = session_signed_by(decode_map(read_journaled_map(cluster.data(3))));
    ASSERT_EQ(status_for(from_disk), 200);

    ASSERT_THAT(cluster.tandem({"box", "remove", "b3"}), prints());
    ASSERT_THAT(cluster.tandem({"service", "set", "bank", "--url", "http://127.0.0.1:1"}), prints());
    // Its answer waits until every box has the map.
    ASSERT_THAT(cluster.tandem({"token", "create", "later"}), prints());
    const boost::json::value begun = cluster.client().ask({"POST", "/v1/session?bearer=true"});
    ASSERT_TRUE(eventually([&] { return status_for(begun.at("token").as_string()) == 200; }));

    const MapPtr told = map_told_to(leaked);
    ASSERT_TRUE(told);
    EXPECT_TRUE(told->has_removed(3));
    EXPECT_TRUE(told->tokens.empty());
    EXPECT_TRUE(told->later.since_9.services.empty());
    EXPECT_NE(status_for(from_disk), 200);
    EXPECT_NE(status_for(session_signed_by(told)), 200);
    EXPECT_TRUE(told->is_foreign_to(0, nullptr));
    EXPECT_FALSE(told->is_foreign_to(3, nullptr));
}

TEST(RemovedBox, ItsFileHasNoToken) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 4});
    const std::string leaked = "Bearer " + cluster.config(3).admin_token;
    ASSERT_THAT(cluster.tandem({"box", "drain", "b3"}), prints());
    ASSERT_THAT(cluster.tandem({"box", "remove", "b3"}), prints());
    const rest::Request request{"GET", "/v1/tokens", "", {{"Authorization", leaked}}};
    EXPECT_EQ(cluster.call(0, request).status, 401);
    EXPECT_EQ(leaked.find(cluster.cluster_file().token), std::string::npos);
}

TEST(RemovedBox, EndsSessionsWithoutBlamingTheirTokensAndAlertsUntilItIsWiped) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 4});
    const boost::json::value begun = cluster.client().ask({"POST", "/v1/session?bearer=true"});
    const std::string bearer = "Bearer " + std::string(begun.at("token").as_string());
    ASSERT_THAT(cluster.tandem({"box", "drain", "b3"}), prints());
    cluster.kill(3);
    ASSERT_THAT(cluster.tandem({"box", "remove", "b3"}), prints("--wiped"));
    const auto alerts = [&] { return serialize(cluster.status().at("alerts")); };
    EXPECT_TRUE(eventually([&] { return alerts().find("tandem rotate") != std::string::npos; }));
    ASSERT_THAT(cluster.tandem({"token", "create", "later"}), prints());
    EXPECT_THAT(cluster.call(0, {"GET", "/v1/status", "", {{"Authorization", bearer}}}).body,
                AllOf(HasSubstr("a box is removed"), Not(HasSubstr("revoked"))));
    ASSERT_THAT(cluster.tandem({"box", "remove", "b3", "--wiped"}), prints("destroyed"));
    EXPECT_TRUE(eventually([&] { return alerts() == "[]"; }));
    EXPECT_THAT(cluster.tandem({"box", "remove", "b9", "--wiped"}), fails_with("no box of that name"));
}

// Nothing can make a copy of its files forget them (docs/promises.md).
TEST(RemovedBox, RaisesAnAlertUntilEachSecretInItsFilesIsReplaced) {
    BoxConfig config{
        .admin_token = "in the clear", .sealing_key = "the same on every box", .keys = {make_authority().certificate}};
    Map map{.boxes = {{.name = "b0"}}};
    const auto set_header = [&](const char* line) {
        const ServicePlace place = gateway::with_sealed_headers({.name = "bank", .headers = {line}}, config, map);
        ASSERT_EQ(apply_change(map, change::SetService{place}), std::nullopt);
    };
    const auto alert = [&] { return exposure_alerts(map, config).at(0).second; };
    set_header("Key: secret");
    ASSERT_EQ(apply_change(map, change::RemoveBox{"b0"}), std::nullopt);
    ASSERT_EQ(apply_change(map, next_exposure_to_note(map, config).value()), std::nullopt);
    EXPECT_EQ(next_exposure_to_note(map, config).has_value(), false);

    set_header("Key: secret");
    EXPECT_THAT(alert(), AllOf(HasSubstr("rotate"), HasSubstr("bank"), HasSubstr("admin token")));
    set_header("Key: new");
    config.admin_token = "another";
    const std::string next_authority = make_authority().certificate;
    config.keys.ca += "\n" + next_authority;
    EXPECT_THAT(alert(), AllOf(HasSubstr("rotate"), Not(HasSubstr("bank")), Not(HasSubstr("admin token"))));
    config.keys.ca = next_authority;
    EXPECT_THAT(exposure_alerts(map, config), testing::IsEmpty());
}

}  // namespace
}  // namespace tandem::support
