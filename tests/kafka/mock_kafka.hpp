// librdkafka's mock cluster, on loopback and in this program. It keeps about 5 MB of each partition.
#pragma once

#include <rdkafka.h>
#include <rdkafka_mock.h>

#include <vector>

#include "tools/kafka/kafka.hpp"
#include "tools/kafka/positions.hpp"

namespace tandem::support {

struct KafkaRecord {
    std::string key;
    std::string value;
    std::map<std::string, std::string> headers;
};

class MockKafka {
public:
    // The topics, each with its number of partitions.
    explicit MockKafka(const std::map<std::string, int>& topics, int brokers = 3);

    [[nodiscard]] std::string brokers() const { return rd_kafka_mock_cluster_bootstraps(mock_.get()); }
    [[nodiscard]] rd_kafka_mock_cluster_t* mock() const { return mock_.get(); }

    // Returns once the topic has them. A key always goes to the same partition.
    void write(const std::string& topic, const std::vector<KafkaRecord>& records,
               const kafka::Settings& more = {}) const;
    // All that the topic has now, partition by partition.
    [[nodiscard]] std::vector<KafkaRecord> read(const std::string& topic) const;
    [[nodiscard]] std::int64_t count(const std::string& topic) const;
    [[nodiscard]] kafka::Offsets offsets_of(const std::string& topic, int partition) const;

private:
    std::map<std::string, int> topics_;
    kafka::Handle owner_;
    std::unique_ptr<rd_kafka_mock_cluster_t, kafka::Destroyer<rd_kafka_mock_cluster_destroy>> mock_;
    kafka::Handle reader_;
};

}  // namespace tandem::support
