// The topics of one test, on Apache's own broker or on librdkafka's mock.
#pragma once

#include <rdkafka.h>
#include <rdkafka_mock.h>

#include <vector>

#include "kafka/broker.hpp"
#include "tools/kafka/record_finder.hpp"

namespace tandem::support {

struct KafkaRecord {
    std::string key;
    std::string value;
    std::map<std::string, std::string> headers;
};

// Each with its number of partitions.
using KafkaTopics = std::map<std::string, int>;

// It takes a topic by the test's own name for it. Each call throws if Kafka does not answer in time.
class TestKafka {
public:
    [[nodiscard]] const std::string& brokers() const { return brokers_; }
    // Of a topic or a group, in Kafka.
    [[nodiscard]] std::string name(const std::string& own) const { return own + suffix_; }
    [[nodiscard]] kafka::Settings settings() const { return {{"bootstrap.servers", brokers_}}; }
    // A file for --config.
    [[nodiscard]] std::string file_with(const std::string& settings) const;
    [[nodiscard]] static kafka::PatientClient waiter();

    // Returns once the topic has them. A key always goes to the same partition.
    void write(const std::string& topic, const std::vector<KafkaRecord>& records,
               const kafka::Settings& more = {}) const;
    // The committed records, partition by partition.
    [[nodiscard]] std::vector<KafkaRecord> read(const std::string& topic, const kafka::Settings& more = {}) const;
    [[nodiscard]] std::int64_t count(const std::string& topic) const { return std::ssize(read(topic)); }
    [[nodiscard]] kafka::Offsets offsets_of(const std::string& topic, int partition = 0) const;

protected:
    std::string brokers_;
    std::string suffix_;

private:
    TempFolder files_;
    mutable int files_made_ = 0;
};

// A broker takes seconds to start, so the cases that one program runs share it, each with names of its own.
class RealKafka : public TestKafka {
public:
    explicit RealKafka(const KafkaTopics& topics);

    [[nodiscard]] static KafkaBroker& broker();

    // Each returns once the broker serves the change.
    void create(const std::string& topic, int partitions = 1, const kafka::Settings& settings = {}) const;
    void remove(const std::string& topic) const;
    void grow(const std::string& topic, int partitions) const;
    // Of the first partition, as retention would.
    void expire(const std::string& topic, std::int64_t oldest_kept = RD_KAFKA_OFFSET_END) const;

    enum class Ending : bool { abort, commit };
    // To the first partition.
    void write_transaction(const std::string& topic, const std::vector<KafkaRecord>& records,
                           Ending ending = Ending::commit) const;
    [[nodiscard]] std::int64_t committed_offset(const std::string& group, const std::string& topic) const;

private:
    void administer(const std::function<void(rd_kafka_t*, rd_kafka_queue_t*)>& send) const;
    void await_partitions(const std::string& topic, int partitions) const;
};

// Only for errors that a real broker cannot be made to answer with. It has one broker, and keeps no transaction apart.
class MockKafka : public TestKafka {
public:
    explicit MockKafka(const KafkaTopics& topics);

    [[nodiscard]] rd_kafka_mock_cluster_t* mock() const { return mock_.get(); }

private:
    kafka::Handle owner_;
    std::unique_ptr<rd_kafka_mock_cluster_t, kafka::Destroyer<rd_kafka_mock_cluster_destroy>> mock_;
};

}  // namespace tandem::support
