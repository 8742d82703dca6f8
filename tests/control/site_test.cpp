// The settings that fit a cluster to its site, through the commands that an operator uses.
#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <tandem/client.hpp>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "module/module_file.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

struct Add {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Add, amount)

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

class Site : public testing::Test {
protected:
    Outcome init(std::vector<std::string> options, const std::string& address = "127.0.0.1", std::size_t boxes = 3) {
        options.insert(options.begin(), {"init", "--dir", folder.path(), "--module", TALLY_MODULE, "--nodes", "1"});
        for (const BoxAddress& box : loopback_boxes(boxes, ports.first())) {
            options.push_back(fmt::format("--box={}={}:{}", box.name, address, box.port));
        }
        return run_tandem(options);
    }
    [[nodiscard]] LocalCluster::Options options() const {
        return {.folder = folder.path(), .program = tandem_program()};
    }

    TempFolder folder;
    FreePorts ports{6 * ports_per_box};
};

TEST_F(Site, ZonesAndSparesReachTheMap) {
    EXPECT_THAT(init({"--zone", "b7=east"}), fails_with("names none of the boxes"));
    EXPECT_THAT(init({"--zone", "b0=far east"}), fails_with("cannot name a zone"));
    EXPECT_THAT(init({"--zone", "b0=east", "--zone", "b0=west"}), fails_with("two zones"));
    EXPECT_THAT(init({"--spares", "4"}), fails_with("--spares"));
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

// The configuration is the manual's. The balancer prefers the first box that is up, so the test knows which to stop.
TEST_F(Site, ClientsThatKnowOnlyALoadBalancerGoOnThroughASilentBoxAndAKilledOne) {
    constexpr std::size_t boxes = 5;
    ASSERT_THAT(init({"--name", "127.0.0.3"}, "127.2", boxes), prints());
    LocalCluster cluster(options());
    cluster.start_all();
    cluster.wait_healthy();

    const std::string front = fmt::format("127.0.0.3:{}", ports.first() + boxes * ports_per_box);
    os::replace_file(folder / "ca.pem", cluster.cluster_file().ca);
    std::string config = fmt::format(R"(listen tandem
    bind {}
    mode tcp
    balance first
    timeout connect 1s
    timeout client 1h
    timeout server 1h
    option httpchk GET /v1/ready
    default-server check check-ssl ca-file {} inter 200ms fall 2 on-marked-down shutdown-sessions
)",
                                     front, (folder / "ca.pem").string());
    for (const BoxAddress& box : loopback_boxes(boxes, ports.first()))
        config += fmt::format("    server {} 127.0.0.2:{}\n", box.name, box.port);
    os::replace_file(folder / "haproxy.cfg", config);
    const Program balancer({"/usr/sbin/haproxy", "-db", "-f", folder / "haproxy.cfg"});

    ClusterFile file = cluster.cluster_file();
    file.endpoints = {"https://" + front};
    tandem::Client binary({file.endpoints, file.token, file.ca});
    rest::Client http(file, patience);
    rest::OutputReader reader(file, "tally/a", 0);
    std::int64_t total = 0;
    const auto expect_service_from = [&](std::string_view box) {
        EXPECT_EQ(binary.ask<Total>("tally/a", Add{1}).total, ++total);
        const rest::Request add{
            "POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", std::string(box)}}};
        EXPECT_EQ(http.ask(add).at_pointer("/reply/total"), ++total);
        for (const std::int64_t number : {total - 1, total})
            EXPECT_EQ(reader.next(patience).value_or(rest::Event{}).id, number);
        EXPECT_EQ(std::string_view(http.get("/v1/status").at("answered_by").as_string()), box);
    };
    expect_service_from("b0");
    cluster.freeze(0);
    expect_service_from("b1");
    cluster.kill(1);
    expect_service_from("b2");
}

TEST_F(Site, BoxesMayAllHaveIpv6Addresses) {
    if (std::ifstream("/proc/net/if_inet6").peek() == EOF) GTEST_SKIP() << "this machine has no IPv6";
    EXPECT_THAT(init({"--box", "odd=127.0.0.1:7400"}, "[::1]"), fails_with("all IPv6"));
    ASSERT_THAT(init({}, "[::1]"), prints());
    LocalCluster cluster(options());
    cluster.start_all();
    cluster.wait_healthy();
    const auto add = [&](std::string_view address) {
        const std::string box = fmt::format("b3={}:{}", address, ports.first() + 3 * ports_per_box);
        return run_tandem({"box", "add", box, "--cluster", cluster.folder().cluster_file()});
    };
    EXPECT_THAT(add("127.0.0.1"), fails_with("all IPv6"));
    ASSERT_THAT(add("[::1]"), prints());
    cluster.find_new_boxes();
    cluster.start(3);
    cluster.wait_healthy();
    tandem::Client client(load_access(cluster.folder().cluster_file()));
    EXPECT_EQ(client.ask<Total>("tally/a", Add{1}).total, 1);
    cluster.kill(0);
    EXPECT_EQ(client.ask<Total>("tally/a", Add{1}).total, 2);
}

TEST_F(Site, ABoxWhoseEtcdIsTooOldIsNamedInTheStatus) {
    ASSERT_THAT(init({}, "127.0.0.1", 4), prints());
    std::filesystem::create_directory(folder / "old");
    os::replace_file(folder / "old/etcd", "#!/bin/sh\n[ $1 = --version ] && echo 'etcd Version: 3.4.9'\n", 0700);
    LocalCluster::Options with_old_etcd = options();
    with_old_etcd.prefix = [&](BoxId box) {
        return box == 3 ? std::vector<std::string>{"env", "PATH=" + (folder / "old").string()}
                        : std::vector<std::string>{};
    };
    LocalCluster cluster(with_old_etcd);
    cluster.start_all();
    rest::Client client(cluster.cluster_file(), patience);
    EXPECT_TRUE(eventually([&] {
        try {
            return serialize(client.get("/v1/status").at("advice"))
                       .find("b3 cannot run etcd: its etcd is version 3.4.9, and a seat needs") != std::string::npos;
        } catch (const rest::Unreachable&) {
            return false;
        }
    }));
}

TEST_F(Site, ASeatThatFindsNoOtherIsNotBlamedOnItsBox) {
    ASSERT_THAT(init({}, "127.0.0.1", 4), prints());
    std::filesystem::create_directory(folder / "lonely");
    os::replace_file(folder / "lonely/etcd",
                     "#!/bin/sh\n[ $1 = --version ] && exit\necho >>$0.starts\n"
                     "echo 'cannot fetch cluster info from peer urls'\nexit 1\n",
                     0700);
    os::replace_file(folder / "lonely/etcd.starts", "");
    LocalCluster::Options with_lonely_etcd = options();
    with_lonely_etcd.prefix = [&](BoxId box) {
        return box == 3 ? std::vector<std::string>{"env", "PATH=" + (folder / "lonely").string()}
                        : std::vector<std::string>{};
    };
    LocalCluster cluster(with_lonely_etcd);
    cluster.start_all();
    ASSERT_TRUE(eventually([&] { return std::filesystem::file_size(folder / "lonely/etcd.starts") >= 2; }));
    rest::Connection own(cluster.cluster_file(), cluster.endpoint(3), patience);
    EXPECT_THAT(own.call({.target = "/v1/status"}, patience).body,
                testing::Not(testing::HasSubstr("b3 cannot run etcd")));
}

TEST_F(Site, FoundersStartNoClusterWhileOneCannotRecordThatItHasRun) {
    ASSERT_THAT(init({}), prints());
    LocalCluster cluster(options());
    cluster.start(1);
    cluster.start(2);
    BoxConfig first = cluster.config(0);
    first.module = TALLY_MODULE;
    cluster.folder().save_config(first);
    // Even root can write to neither folder.
    const os::File config(cluster.folder().config("b0"), O_RDONLY);
    const Program host({"/usr/bin/env", "XDG_STATE_HOME=/proc/self", tandem_program(), "host", "--config",
                        fmt::format("/proc/{}/fd/{}", ::getpid(), config.fd()), "--data", cluster.data(0)});
    EXPECT_TRUE(eventually([&] {
        return run_tandem({"status", "--cluster", cluster.folder().cluster_file()}).out.find("never starts empty") !=
               std::string::npos;
    }));
    EXPECT_THAT(run_tandem({"status", "--cluster", cluster.folder().cluster_file()}).out,
                testing::AllOf(testing::HasSubstr("let it write to"), testing::Not(testing::HasSubstr("new folder"))));
}

TEST_F(Site, ABoxMindsItsFolders) {
    ASSERT_THAT(init({"--shards", "3"}), prints());
    const TempFolder temporary;
    LocalCluster::Options with_own_temporary = options();
    with_own_temporary.prefix = [&](BoxId /*box*/) {
        return std::vector<std::string>{"env", "TMPDIR=" + temporary.path().string()};
    };
    LocalCluster cluster(with_own_temporary);
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_THROW(os::lock_folder(cluster.data(0)), std::system_error) << "a second host must touch nothing there";

    for (const auto& entry : std::vector(std::filesystem::directory_iterator(temporary.path()), {})) {
        std::error_code host_was_quicker;
        std::filesystem::remove_all(entry, host_was_quicker);
    }
    ASSERT_TRUE(eventually([&] {
        return std::distance(std::filesystem::directory_iterator(temporary.path()), {}) >= 3;
    })) << "etcd's sockets must be made again";
    cluster.wait_healthy();

    const std::string module = os::read_file(DOUBLING_MODULE);
    std::filesystem::create_directories(cluster.data(2) / "modules" / (module_hash(module) + ".so.new") / "in the way");
    EXPECT_TRUE(eventually([&] {
        try {
            rest::Connection connection(cluster.cluster_file(), cluster.endpoint(0), patience);
            return connection.call({"POST", "/v1/deploy", module}, patience).body.find("box b2 cannot keep") !=
                   std::string::npos;
        } catch (const rest::Unreachable&) {
            return false;
        }
    }));
}

}  // namespace
}  // namespace tandem::support
