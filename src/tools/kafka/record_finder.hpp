// Reads single records of a topic, beside the readers of its partitions.
#pragma once

#include <vector>

#include "tools/kafka/kafka.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {

// Each partition is for one thread at a time.
class RecordFinder {
public:
    RecordFinder(const Settings& settings, const std::string& topic);

    // If Kafka has no record at that offset, it gives another or none. Outlasts any outage. Throws KafkaError, or what
    // the client's `pause` does.
    [[nodiscard]] Record find(std::int32_t partition, std::int64_t offset, const PatientClient& client) const;
    // The same, and then those up to the offset `last` that Kafka has sent along with it.
    [[nodiscard]] std::vector<Record> find_from(std::int32_t partition, std::int64_t offset, std::int64_t last,
                                                const PatientClient& client) const;

private:
    Handle handle_;
    Topic topic_;
};

}  // namespace tandem::kafka
