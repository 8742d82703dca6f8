// Applies one partition's records, each once. The partition is a producer whose numbers are its offsets plus one, so a
// process knows a repeat by itself, whichever bridge sends it. The position only says where to start reading.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/buffer.hpp"
#include "tools/kafka/positions.hpp"

namespace tandem::kafka {

// Where bad records go. Any thread may use it.
class RefusedTopic {
public:
    struct Refusal {
        const rd_kafka_message_t* record;
        std::string why;
    };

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

class PartitionFeeder {
public:
    PartitionFeeder(const InOptions& options, std::int32_t partition, const PositionRead& from, PatientClient& client,
                    RefusedTopic& refused);

    // Returns once each is applied, or is in the topic for bad records. They must follow those of the last call.
    void feed(const std::vector<Record>& records);
    void store_position();
    [[nodiscard]] std::uint64_t position() const { return position_; }

private:
    struct Input {
        const rd_kafka_message_t* record = nullptr;
        std::string to;
        std::string_view body;
        bool follows_unanswered = false;  // In the latest batch.

        [[nodiscard]] std::uint64_t number() const { return static_cast<std::uint64_t>(record->offset) + 1; }
    };

    void check_while_idle();
    void add_input(const rd_kafka_message_t& record);
    [[nodiscard]] std::string next_batch();
    // False if it must be sent again.
    bool settle(const Input& input, std::string_view answer);

    const InOptions& options_;
    std::int32_t partition_;
    std::string producer_;
    std::string line_start_;
    PatientClient& client_;
    RefusedTopic& refused_;
    std::string timeline_;
    Instant last_asked_ = steady_now();
    std::uint64_t position_;  // As it is stored.
    std::uint64_t fed_through_;
    std::vector<Input> open_;
    std::vector<RefusedTopic::Refusal> refusals_;
    boost::unordered_flat_map<std::string, std::uint64_t> applied_;  // Each process's latest number past the position.
};

}  // namespace tandem::kafka
