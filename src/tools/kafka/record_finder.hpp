// Looks into a topic, beside the readers of its partitions.
#pragma once

#include "tools/kafka/lookups.hpp"

namespace tandem::kafka {

// Where a partition begins or ends, and the epoch of the leader that wrote there or will. That is -1 if Kafka has none.
struct LogEdge {
    std::int64_t offset = 0;
    std::int32_t epoch = -1;
};
struct LogEdges {
    LogEdge oldest;
    LogEdge end;
};

// Each partition is for one thread at a time. Each call outlasts any outage, and throws KafkaError or what the client's
// `pause` does.
class RecordFinder {
public:
    static constexpr std::int64_t most_records = 4000;

    RecordFinder(const Settings& settings, const std::string& topic);

    [[nodiscard]] const Handle& handle() const { return handle_; }
    [[nodiscard]] Offsets offsets_of(std::int32_t partition, const PatientClient& client) const;
    [[nodiscard]] LogEdges edges_of(std::int32_t partition, const PatientClient& client) const;
    // One try, which waits through no outage.
    rd_kafka_resp_err_t ask_for_edges(std::int32_t partition, LogEdges& edges) const;
    // Null if Kafka has no record at that offset.
    [[nodiscard]] Record find(std::int32_t partition, std::int64_t offset, const PatientClient& client) const;
    // Those from `first` to `last`. If they are large it stops early, but not before the first.
    [[nodiscard]] std::vector<Record> find_from(std::int32_t partition, std::int64_t first, std::int64_t last,
                                                const PatientClient& client) const;
    // Empty if Kafka has kept all that the leader of that epoch wrote before `end`. Otherwise it says what Kafka has.
    [[nodiscard]] std::string explain_truncation(std::int32_t partition, std::int64_t end, std::int32_t epoch,
                                                 const PatientClient& client) const;

private:
    class Reading;

    Handle handle_;
    Topic topic_;
};

}  // namespace tandem::kafka
