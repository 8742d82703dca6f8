// A process's answers depend on its own events, and not on its neighbours or on the box that runs it.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;

class Isolation : public testing::Test {
protected:
    // Each of these is in one shard with the others.
    static std::string name_of(std::string_view key) { return fmt::format("meddler/{{a}}{}", key); }

    void order(std::string_view key, std::string_view what) {
        cluster.send(name_of(key), "Do", fmt::format(R"({{"what":"{}"}})", what));
    }
    std::string result_of(std::string_view key) {
        return std::string(cluster.state(name_of(key)).at("result").as_string());
    }
    std::string why_parked(std::string_view key) {
        const boost::json::value parked = cluster.inspect(name_of(key)).at("parked");
        return parked.is_object() ? std::string(parked.at("reason").as_string()) : "it is not parked";
    }

    // For the hosts to inherit.
    const int environment = ::setenv("LC_ALL", "C.UTF-8", 1) + ::setenv("TZ", "JST-9", 1);
    support::TestCluster cluster{{.module = MEDDLER_MODULE, .boxes = 3}};
};

TEST_F(Isolation, ChangingAnythingButAFieldParksTheProcess) {
    std::vector<std::string> ways{"mutable", "initialiser"};
#ifndef __SANITIZE_ADDRESS__  // Under it a node leaves malloc alone.
    ways.insert(ways.end(), {"element", "pointer", "aligned", "calloc", "static", "large", "free", "shared"});
#endif
    for (const std::string& way : ways) {
        order(way, way);
        EXPECT_THAT(why_parked(way), HasSubstr("changed a global or static")) << way;
        EXPECT_EQ(result_of(way), "") << way;
    }
    EXPECT_THAT(why_parked("mutable"), HasSubstr(".so+0x"));
    order("read", "read");
    EXPECT_EQ(result_of("read"), "0") << why_parked("read");
    EXPECT_TRUE(support::eventually([&] {
        return cluster.call(0, {"PUT", "/v1/tables/series", R"({"issued":[7]})"}).ok();
    }));
    order("read", "read");
    EXPECT_EQ(result_of("read"), "7") << why_parked("read");
    for (const char* key : {"first", "second"}) {
        order(key, "constants");
        EXPECT_EQ(result_of(key), "30 1,27 9801 1 1") << why_parked(key);
    }
    order("table", "table");
    EXPECT_EQ(result_of("table"), "1") << why_parked("table");
    EXPECT_THAT(cluster.tandem({"deploy", CAPTURING_MODULE}), support::fails_with("from_field is a static"));
}

TEST_F(Isolation, NothingOfABoxesEnvironmentReachesAHandler) {
    order("1", "look");
    EXPECT_EQ(result_of("1"), "C 43200 none");
}

class Memory : public Isolation {
protected:
    static std::int64_t figure(pid_t process, std::string_view file, int place) {
        std::ifstream figures(fmt::format("/proc/{}/{}", process, file));
        std::int64_t value = 0;
        for (int read = 0; read <= place; ++read) figures >> value;
        return value;
    }

    static std::int64_t resident_mib(pid_t process) { return figure(process, "statm", 1) * ::getpagesize() >> 20; }

    std::vector<pid_t> nodes_of(BoxId box) const {
        std::vector<pid_t> nodes = cluster.pids(box);
        std::erase_if(nodes, [](pid_t process) {
            std::string name;
            std::ifstream(fmt::format("/proc/{}/comm", process)) >> name;
            return name != "tandem-node";
        });
        return nodes;
    }
};

TEST_F(Memory, AHandlerThatGetsItsNodeKilledParks) {
    order("neighbour", "look");
    const pid_t node = nodes_of(cluster.boxes_of(name_of("neighbour")).front()).at(0);
    EXPECT_EQ(figure(node, "oom_score_adj", 0), 1000);

    // Low, so that it comes before the limit on CPU time even where fresh memory is slow.
    const std::int64_t limit_mib = resident_mib(node) + 64;
    const std::jthread cgroup([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
            for (const BoxId box : cluster.boxes()) {
                for (const pid_t process : nodes_of(box)) {
                    if (resident_mib(process) > limit_mib) ::kill(process, SIGKILL);
                }
            }
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
        }
    });
    order("hoarder", "hoard");
    EXPECT_THAT(why_parked("hoarder"), HasSubstr("had its node killed again and again"));
    order("neighbour", "constants");
    EXPECT_EQ(result_of("neighbour"), "30 1,27 9801 1 1");
}

}  // namespace
}  // namespace tandem
