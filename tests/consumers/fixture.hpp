// Talkers on a real cluster, and a reader of their consumer that checks each line.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <tandem/client.hpp>

#include "consumers/talkers.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

inline Client client_of(const TestCluster& cluster, ClientOptions options = {}) {
    const ClusterFile& file = cluster.cluster_file();
    return Client({file.endpoints, file.token, file.ca}, options);
}

inline void have_all_say(const TestCluster& cluster, std::size_t talkers, Say say) {
    Client client = client_of(cluster);
    for (std::size_t talker = 0; talker < talkers; ++talker) client.send(fmt::format("talker/{}", talker), say);
    client.flush();
}

inline rest::Request acknowledgement(const std::string& consumer, const std::string& id) {
    return {"POST", "/v1/consumers/" + consumer + "/ack", fmt::format(R"({{"id":"{}"}})", id)};
}

inline std::uint64_t figure_of(TestCluster& cluster, const std::string& consumer, const char* name) {
    return cluster.client().get("/v1/consumers/" + consumer).at(name).to_number<std::uint64_t>();
}

class LineReader {
public:
    LineReader(const TestCluster& cluster, const std::string& consumer, const std::string& after = "")
        : stream(cluster.cluster_file(), {"/v1/consumers/" + consumer + "/output?", after}) {}

    // Each must be the next of its process.
    void read(std::size_t lines) {
        while (lines > 0) {
            const std::optional<rest::Event> event = stream.next(patience);
            ASSERT_TRUE(event) << lines << " lines never came";
            id = event->whole_id;
            if (event->name == "reset") {
                ++resets;
                continue;
            }
            const boost::json::value data = rest::parse_json(event->data);
            const std::uint64_t expected = ++counts[std::string(data.at("process").as_string())];
            ASSERT_EQ(data.at("number"), expected) << data;
            ASSERT_EQ(data.at("type"), "Line");
            ASSERT_EQ(data.at_pointer("/body/count"), expected);
            --lines;
        }
    }

    rest::OutputReader stream;
    std::map<std::string, std::uint64_t> counts;
    std::string id;
    int resets = 0;
};

}  // namespace tandem::support
