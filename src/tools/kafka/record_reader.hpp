// Says which input a topic's record is. The answer depends only on the record and the options, since a process knows
// a repeat by its JSON.
#pragma once

#include "tools/kafka/avro/decoder.hpp"
#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

// Throws std::runtime_error if the options do not fit the running module. Otherwise a typing mistake would send the
// whole topic to that for bad records.
void check_destination(const InOptions& options, PatientClient& client);

// For one thread.
class RecordReader {
public:
    struct Input {
        std::string to;
        bool is_tombstone = false;
        std::string_view body;    // JSON, or empty. It lasts as long as the record, or until `forget_bodies`.
        std::string why_refused;  // Empty unless it is bad.
    };

    RecordReader(const InOptions& options, PatientClient& client) : options_(options), client_(client) {}

    // Empty for a tombstone that is to be skipped. Throws schema::JsonError if its key names no process.
    std::optional<Input> read(const rd_kafka_message_t& record);
    void forget_bodies();
    [[nodiscard]] std::size_t bytes_of_bodies() const { return bytes_of_bodies_; }

private:
    std::string process_for(const rd_kafka_message_t& record);
    std::string key_in(const avro::Framed& framed);
    std::string_view body_in(const rd_kafka_message_t& record);
    std::string_view with_time(std::string_view body, const rd_kafka_message_t& record);
    std::string decode(const avro::Framed& framed, std::string_view part);
    avro::Decoder* decoder_for(std::uint32_t schema_id);
    std::string_view keep(std::string body);

    const InOptions& options_;
    PatientClient& client_;
    std::map<std::uint32_t, avro::Decoder> decoders_;
    std::deque<std::string> bodies_;
    std::size_t bytes_of_bodies_ = 0;
};

}  // namespace tandem::kafka
