// What the bridges ask Kafka about topics and groups. Each call outlasts any outage. It throws a KafkaError that lasts,
// or what the client's `pause` does.
#pragma once

#include <vector>

#include "tools/kafka/kafka.hpp"

namespace tandem::kafka {

// The offsets that Kafka has of a partition.
struct Offsets {
    std::int64_t oldest = 0;
    std::int64_t end = 0;
};

// One try. It tells the library of a broker's death, and lets a writer make the topic where Kafka allows that.
rd_kafka_resp_err_t refresh_leaders(const Handle& handle, const std::string& topic,
                                    std::int32_t* live_broker = nullptr);

struct TopicFacts {
    std::uint64_t id = 0;  // A hash of the one that Kafka draws for each new topic. Zero before Kafka 2.8.
    std::int32_t partitions = 0;
};
// Waits for the topic to exist.
TopicFacts describe_topic(const Handle& handle, const std::string& topic, const PatientClient& client);

// Of the groups that the bridge may see.
std::vector<std::string> list_groups(const Handle& handle, const std::string& topic, std::string_view prefix,
                                     const PatientClient& client);

enum class Settled : bool { no, yes };
// The text that the group has committed with its offset in the topic's first partition, or none. For a settled one, it
// waits for any transaction that is about to commit another.
std::string read_group_text(Settings settings, const std::string& group, const std::string& topic, Settled settled,
                            const PatientClient& client);

}  // namespace tandem::kafka
