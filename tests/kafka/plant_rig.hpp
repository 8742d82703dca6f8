// The example power plant, and its bridges.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>

#include "kafka/test_kafka.hpp"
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

// The words have the test's own names for topics.
inline std::unique_ptr<Program> start_bridge(const std::string& command, const std::string& cluster_file,
                                             const TestKafka& kafka, std::vector<std::string> words) {
    std::string group;
    for (std::size_t place = 1; place < words.size(); ++place) {
        const std::string& flag = words[place - 1];
        if (flag == "--topic" || flag == "--refused-to") words[place] = kafka.name(words[place]);
        if (flag == "--name") group = kafka.name(words[place]);
    }
    // Or it would wait for the killed bridges of earlier cases to leave the group.
    if (!group.empty() && std::ranges::count(words, "--config") == 0)
        words.insert(words.end(), {"--config", kafka.file_with("group.id=" + group)});
    if (std::ranges::count(words, "--brokers") == 0) words.insert(words.end(), {"--brokers", kafka.brokers()});
    words.insert(words.begin(), {command, "--cluster", cluster_file, "bridge", "kafka"});
    return std::make_unique<Program>(words);
}

inline std::unique_ptr<Program> start_bridge(const TestCluster& cluster, const TestKafka& kafka,
                                             std::vector<std::string> words) {
    return start_bridge(cluster.command(), cluster.folder().cluster_file(), kafka, std::move(words));
}

inline void stop(Program& bridge) {
    bridge.signal(SIGTERM);
    const Outcome outcome = bridge.finish();
    ASSERT_EQ(outcome.status, 0) << outcome;
}

inline std::unique_ptr<Program> bridge_readings(const TestCluster& cluster, const TestKafka& kafka,
                                                std::vector<std::string> more = {}) {
    more.insert(more.begin(), {"in", "--topic", "readings", "--to", "home/$key", "--message", "Reading"});
    return start_bridge(cluster, kafka, more);
}

// Returns what it has logged.
inline std::string expect_failure(Program& bridge) {
    const Outcome outcome = bridge.finish();
    EXPECT_EQ(outcome.status, 1) << outcome;
    return outcome.err;
}

inline KafkaRecord reading(const std::string& home, std::int64_t watt_hours) {
    return {home, fmt::format(R"({{"watt_hours":{}}})", watt_hours)};
}

}  // namespace tandem::support
