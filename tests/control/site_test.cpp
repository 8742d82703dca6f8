// The settings that fit a cluster to its site, through the commands that an operator uses.
#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

class Site : public testing::Test {
protected:
    Outcome init(std::vector<std::string> options, const std::string& address = "127.0.0.1") {
        options.insert(options.begin(), {"init", "--dir", folder.path(), "--module", TALLY_MODULE, "--nodes", "1"});
        for (const BoxAddress& box : loopback_boxes(3, ports.first())) {
            options.push_back(fmt::format("--box={}={}:{}", box.name, address, box.port));
        }
        return run_tandem(options);
    }
    [[nodiscard]] LocalCluster::Options options() const {
        return {.folder = folder.path(), .program = tandem_program()};
    }

    TempFolder folder;
    FreePorts ports{4 * ports_per_box};
};

TEST_F(Site, ZonesAndSparesReachTheMap) {
    EXPECT_THAT(init({"--zone", "b7=east"}), fails_with("names none of the boxes"));
    EXPECT_THAT(init({"--zone", "b0=far east"}), fails_with("cannot name a zone"));
    EXPECT_THAT(init({"--zone", "b0=east", "--zone", "b0=west"}), fails_with("two zones"));
    EXPECT_THAT(init({"--spares", "2"}), fails_with("--spares"));
    ASSERT_THAT(init({"--zone", "b0=east", "--zone", "b1=west", "--spares", "0"}), prints());
    LocalCluster cluster(options());
    cluster.start_all();
    cluster.wait_healthy();
    const std::string added = fmt::format("b3=127.0.0.1:{}", ports.first() + 3 * ports_per_box);
    ASSERT_THAT(run_tandem({"box", "add", added, "--zone", "north", "--cluster", cluster.folder().cluster_file()}),
                prints());
    cluster.find_new_boxes();
    cluster.start(3);
    cluster.restart(0);
    cluster.wait_healthy();

    const MapPtr map = decode_map(read_journaled_map(cluster.data(3)));
    EXPECT_EQ(map->spares, 0);
    std::vector<std::string> zones;
    std::ranges::transform(map->boxes, std::back_inserter(zones), &Box::zone);
    EXPECT_THAT(zones, testing::ElementsAre("east", "west", "", "north"));
}

// "127.2" is loopback to the resolver, but a host name to Tandem, which therefore serves clients over TLS.
TEST_F(Site, ABoxListensApartFromItsAddressAndShowsClientsMoreNamesOrTheOperatorsCertificate) {
    ASSERT_THAT(init({"--name", "127.0.0.3"}, "127.2"), prints());
    LocalCluster cluster(options());
    const std::string endpoint = fmt::format("https://127.0.0.3:{}", ports.first());
    const auto answers_one_who_trusts = [&](const std::string& ca) {
        try {
            const ClusterFile file{.token = cluster.cluster_file().token, .ca = ca};
            return rest::Connection(file, endpoint, patience).call({.target = "/v1/status"}, patience).ok();
        } catch (const rest::Unreachable&) {
            return false;
        }
    };
    BoxConfig config = cluster.config(0);
    config.listen = "127.0.0.3";
    cluster.folder().save_config(config);
    cluster.start(0);
    EXPECT_TRUE(eventually([&] { return answers_one_who_trusts(config.keys.ca); }));

    const Keys own = issue_keys(make_authority(), {"site", "127.0.0.3", 1}, 0);
    os::replace_file(config.client_certificate = folder / "site.pem", own.certificate);
    os::replace_file(config.client_key = folder / "site.key", config.keys.private_key);
    cluster.folder().save_config(config);
    cluster.kill(0);
    EXPECT_THAT(run_tandem({"host", "--config", cluster.folder().config("b0"), "--data", cluster.data(0)}),
                fails_with("'client_key'"));
    os::replace_file(config.client_key, own.private_key);
    cluster.start(0);
    EXPECT_TRUE(eventually([&] { return answers_one_who_trusts(own.ca); }));
    EXPECT_FALSE(answers_one_who_trusts(config.keys.ca));
}

}  // namespace
}  // namespace tandem::support
