// The example power plant, and its bridges.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>

#include "kafka/mock_kafka.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

inline void run(TestCluster& cluster, const std::vector<std::string>& words) {
    const Outcome outcome = cluster.tandem(words);
    ASSERT_EQ(outcome.status, 0) << outcome;
}

// Of one field of all homes.
inline std::int64_t sum_over_homes(TestCluster& cluster, const std::string& field) {
    std::int64_t sum = 0;
    std::istringstream lines(cluster.tandem({"export", "home/", "--fields", field}).out);
    for (std::string line; std::getline(lines, line);) sum += rest::parse_json(line).at("state").at(field).as_int64();
    return sum;
}

inline std::uint64_t position_of(TestCluster& cluster, const std::string& producer) {
    return cluster.client().get("/v1/producers/" + producer + "/position").at("position").to_number<std::uint64_t>();
}

inline std::unique_ptr<Program> start_bridge(const TestCluster& cluster, const MockKafka& kafka,
                                             std::vector<std::string> words) {
    words.insert(words.begin(),
                 {cluster.command(), "--cluster", cluster.folder().path() / "cluster.json", "bridge", "kafka"});
    words.insert(words.end(), {"--brokers", kafka.brokers()});
    return std::make_unique<Program>(words);
}

inline void stop(Program& bridge) {
    bridge.signal(SIGTERM);
    const Outcome outcome = bridge.finish();
    ASSERT_EQ(outcome.status, 0) << outcome;
}

inline std::unique_ptr<Program> bridge_readings(const TestCluster& cluster, const MockKafka& kafka,
                                                std::vector<std::string> more = {}) {
    more.insert(more.begin(), {"in", "--topic", "readings", "--to", "home/$key", "--message", "Reading"});
    return start_bridge(cluster, kafka, more);
}

inline KafkaRecord reading(const std::string& home, std::int64_t watt_hours) {
    return {home, fmt::format(R"({{"watt_hours":{}}})", watt_hours)};
}

}  // namespace tandem::support
