// Applies one partition's records, each once. The partition is a producer whose numbers are its offsets plus one, so a
// process knows a repeat by itself, whichever bridge sends it. The position only says where to start reading.
#pragma once

#include <boost/json/object.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/buffer.hpp"
#include "tools/kafka/record_reader.hpp"
#include "tools/kafka/refusal_queue.hpp"

namespace tandem::kafka {

class PartitionFeeder {
public:
    PartitionFeeder(const InOptions& options, std::int32_t partition, const PositionRead& from, PatientClient& client,
                    RefusedTopic& refused, RefusalQueue& queue);

    // Returns once each is applied, is in the topic for bad records, or waits at a parked process whose refusal the
    // cluster would queue. They must follow those of the last call.
    void feed(std::span<const Record> records);
    void store_position();
    [[nodiscard]] std::uint64_t position() const { return position_; }
    [[nodiscard]] bool has_stored_all() const { return position_ == fed_through_; }

private:
    // Once it is refused, a blank is sent in its place. Otherwise a later reading could find the record valid.
    struct Input : RecordReader::Input {
        const rd_kafka_message_t* record = nullptr;
        bool has_used_number = false;     // By something else, which may be an earlier bridge's blank.
        bool follows_unanswered = false;  // In the latest batch.
        std::string_view line;            // In that batch. Empty if it was left out.

        [[nodiscard]] std::uint64_t number() const { return static_cast<std::uint64_t>(record->offset) + 1; }
    };

    // Returns how many of the first records it has fed.
    std::size_t feed_some(std::span<const Record> records);
    void check_while_idle();
    void add_input(const rd_kafka_message_t& record);
    void fill_batch();
    void append_line(const Input& input, std::uint64_t after);
    // Empty if no box has served it for some seconds, or a module had to be checked first.
    [[nodiscard]] std::optional<std::string> try_to_post(std::string_view batch);
    void check_module(const boost::json::value& request, std::span<const DelicateSchema> schemas);
    void refuse(const rd_kafka_message_t& record, std::string why);
    void note_applied(const Input& input);
    void note_perhaps_refused(const Input& input);
    // These two return false if it must be sent again.
    bool settle(Input& input, std::string_view answer);
    bool settle_refusal(Input& input, const boost::json::object& answer);
    [[nodiscard]] std::string place_of(const Input& input) const;

    const InOptions& options_;
    std::int32_t partition_;
    std::string producer_;
    std::string line_start_;
    std::string tombstone_start_;
    std::string blank_start_;
    PatientClient& client_;
    RefusedTopic& refused_;
    RefusalQueue& queue_;
    RecordReader reader_;
    CheckedModules checked_;
    std::string awaited_deploy_;
    std::string timeline_;
    std::string history_;
    Instant last_asked_ = steady_now();
    std::uint64_t position_;  // As it is stored.
    std::uint64_t fed_through_;
    std::vector<Input> open_;
    Buffer batch_;
    std::vector<RefusedTopic::Refusal> refusals_;
    boost::unordered_flat_map<std::string, std::uint64_t> applied_;  // Each process's latest number past the position.
};

}  // namespace tandem::kafka
