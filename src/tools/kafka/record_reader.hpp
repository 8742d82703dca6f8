// Says which input a topic's record is. The answer depends only on the record and the options, since a process knows
// a repeat by its JSON.
#pragma once

#include "tools/kafka/avro/decoder.hpp"
#include "tools/kafka/checked_modules.hpp"

namespace tandem::kafka {

// For one thread.
class RecordReader {
public:
    struct Input {
        std::string to;
        bool is_tombstone = false;
        std::string_view body;    // JSON, or empty. It lasts as long as the record, or until `forget_bodies`.
        std::string why_refused;  // Empty unless it is bad.
        DelicateSchema schema;    // It has no shape unless a module could misread the body.
    };

    RecordReader(const InOptions& options, PatientClient& client) : options_(options), client_(client) {}

    // Empty for a tombstone that is to be skipped. Throws schema::JsonError if its key names no process.
    std::optional<Input> read(const rd_kafka_message_t& record);
    [[nodiscard]] bool has_new_schema(const rd_kafka_message_t& record) const;
    void forget_bodies();
    [[nodiscard]] std::size_t bytes_of_bodies() const { return bytes_of_bodies_; }

private:
    std::string process_for(const rd_kafka_message_t& record);
    std::string key_in(const avro::Framed& framed);
    std::string_view body_in(const rd_kafka_message_t& record);
    [[nodiscard]] DelicateSchema delicate_schema_of(const rd_kafka_message_t& record) const;
    std::string_view with_time(std::string_view body, const rd_kafka_message_t& record);
    std::string decode(const avro::Framed& framed, std::string_view part);
    avro::Decoder* decoder_for(std::uint32_t schema_id);
    std::string_view keep(std::string body);

    const InOptions& options_;
    PatientClient& client_;
    std::map<std::uint32_t, avro::Decoder> decoders_;
    std::set<std::uint32_t> lacking_;  // Schemas that the registry has once been without.
    std::deque<std::string> bodies_;
    std::size_t bytes_of_bodies_ = 0;
};

}  // namespace tandem::kafka
