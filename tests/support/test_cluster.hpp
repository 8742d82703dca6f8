// A real cluster for one test: real hosts, nodes and etcd, on free loopback ports and in a temporary folder.
// The test fails if a host ends by itself or a sanitizer reports anything. A failed test prints why the cluster is not
// healthy and the ends of the boxes' logs, and TempFolder keeps the whole logs.
//
//     TestCluster cluster({.module = COUNTER_MODULE});
//     cluster.send("counter/a", "Add", R"({"amount":2})");
//     cluster.kill_silently(cluster.boxes_of("counter/a").front());
//     EXPECT_EQ(cluster.state("counter/a").at("total"), 2);
#pragma once

#include <boost/json.hpp>

#include "client/rest/client.hpp"
#include "client/rest/output_reader.hpp"
#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"
#include "tools/launch/local_cluster.hpp"

namespace tandem::support {

struct ClusterShape {
    std::filesystem::path module;
    std::size_t boxes = 5;
    std::uint16_t nodes = 1;
    LaneId lanes = 1;
    std::uint32_t shards = 0;  // Zero: four for each node.
    std::uint64_t journal_bytes = BoxConfig{}.journal_bytes;
    std::size_t more_boxes = 2;                        // For which ports are kept free.
    std::filesystem::path program = tandem_program();  // The boxes'. If it is not `command`, it is an earlier release.
    std::filesystem::path command = tandem_program();
};

// A base class, so that these exist before the cluster and outlast it.
struct ClusterGround {
    explicit ClusterGround(std::size_t boxes) : ports(boxes * ports_per_box) {}
    TempFolder scratch;
    FreePorts ports;
};

// Not for several threads: give each its own rest::Client.
class TestCluster : private ClusterGround, public LocalCluster {
public:
    // Returns once the cluster is healthy.
    explicit TestCluster(const ClusterShape& shape);
    TestCluster(const TestCluster&) = delete;
    TestCluster& operator=(const TestCluster&) = delete;
    ~TestCluster();

    // Freezes the box, and kills it once the others have noticed, so that no reset gives its death away.
    void kill_silently(BoxId box);
    // For `tandem box add`: there is room for `more_boxes`.
    [[nodiscard]] std::uint16_t port_for(BoxId box) const { return ports.first() + box * ports_per_box; }

    // These go through whichever box answers, and throw if the cluster refuses.
    [[nodiscard]] rest::Client& client() { return client_; }
    boost::json::value status() { return client_.get("/v1/status"); }
    boost::json::value send(std::string_view process, std::string_view message, std::string body);
    boost::json::value inspect(std::string_view process) { return client_.get(rest::process_path(process)); }
    boost::json::value state(std::string_view process) { return inspect(process).at("state"); }
    // The request that raises a producer's position, in the present timeline.
    rest::Request raising(std::string_view producer, std::uint64_t from, std::uint64_t to,
                          std::map<std::string, std::string> headers = {});
    std::vector<BoxId> boxes_of(std::string_view process);  // The primary comes first.
    [[nodiscard]] rest::OutputReader output(std::string_view process, std::optional<std::uint64_t> after = 0) const;
    // The data of an output's first records. There are fewer if they do not come in time.
    [[nodiscard]] std::vector<boost::json::value> records(std::string_view process, std::size_t count) const;

    // One try at one box, whatever the answer. Throws rest::Unreachable if there is none.
    [[nodiscard]] rest::Response call(BoxId box, const rest::Request& request, Duration timeout = patience) const;

    // Runs the real command against this cluster.
    [[nodiscard]] Outcome tandem(std::vector<std::string> arguments, const std::string& input = "") const;
    [[nodiscard]] const std::filesystem::path& command() const { return command_; }

private:
    std::filesystem::path command_;
    rest::Client client_;
    std::uint64_t inputs_sent_ = 0;
};

}  // namespace tandem::support
