// Where bad records go.
#pragma once

#include <mutex>

#include "tools/kafka/bridges.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {

inline constexpr std::size_t longest_key = 1024;

std::string place_of_record(const InOptions& options, std::int32_t partition, std::int64_t offset);

// Any thread may use it.
class RefusedTopic {
public:
    struct Refusal {
        std::int32_t partition = 0;
        std::int64_t offset = 0;
        std::string_view key;
        std::string_view value;
        std::string why;
        // Null if Kafka no longer has it. Then the key is the process, and the value is the cluster's.
        const rd_kafka_message_t* record = nullptr;
    };
    static Refusal refusal_of(const rd_kafka_message_t& record, std::string why) {
        return {record.partition, record.offset, key_of(record), value_of(record), std::move(why), &record};
    }

    explicit RefusedTopic(const InOptions& options);

    // Returns once Kafka has them. Without such a topic, it throws std::runtime_error with the first one's offset.
    void take(const std::vector<Refusal>& refusals, const PatientClient& client);

private:
    // Returns how many of the first Kafka has. A bare one says only where the record lies, which is too large to copy.
    std::size_t write(std::span<const Refusal> refusals, bool is_bare, const PatientClient& client);

    const InOptions& options_;
    std::mutex mutex_;
    std::optional<Writer> writer_;
};

}  // namespace tandem::kafka
