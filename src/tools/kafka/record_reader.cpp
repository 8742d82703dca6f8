#include "tools/kafka/record_reader.hpp"

#include <fmt/format.h>

#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/utf8.hpp"
#include "module/schema/walk.hpp"
#include "tools/kafka/positions.hpp"
#include "tools/kafka/refused_topic.hpp"

namespace tandem::kafka {
namespace {

using schema::JsonError;

constexpr std::size_t largest_value = std::size_t{1} << 20U;
constexpr std::size_t most_lacking_schemas = 10'000;
constexpr Duration time_for_a_keys_schema = std::chrono::seconds(10);

}  // namespace

bool RecordReader::has_new_schema(const rd_kafka_message_t& record) const {
    const auto framed = options_.registry.url.empty() ? std::nullopt : avro::unframe(value_of(record));
    return framed && !decoders_.contains(framed->schema_id) && !lacking_.contains(framed->schema_id);
}

std::optional<RecordReader::Input> RecordReader::read(const rd_kafka_message_t& record) {
    const bool is_tombstone = record.len == 0;
    if (is_tombstone && options_.skips_tombstones) return std::nullopt;
    if (is_tombstone && !options_.tombstone.empty()) return Input{process_for(record), true, "{}"};
    Input input{process_for(record)};
    try {
        input.body = body_in(record);
        input.schema = delicate_schema_of(record);
        if (!options_.time_field.empty()) input.body = with_time(input.body, record);
    } catch (const JsonError& error) {
        input.why_refused = error.what();
    }
    return input;
}

void RecordReader::forget_bodies() {
    bodies_.clear();
    bytes_of_bodies_ = 0;
}

std::string RecordReader::process_for(const rd_kafka_message_t& record) {
    const bool needs_key = options_.to.find("$key") != std::string::npos;
    const auto framed = needs_key && !options_.registry.url.empty() ? avro::unframe(key_of(record)) : std::nullopt;
    const std::string key = framed ? key_in(*framed) : std::string(key_of(record).substr(0, longest_key));
    if (key.empty() && needs_key) throw JsonError("it has no key");
    std::string name = fill_pattern(options_.to, key, record.partition);
    if (!schema::is_utf8(name)) throw JsonError("its key is not UTF-8");
    return name;
}

// Kafka Connect wraps a key of one column in a record.
std::string RecordReader::key_in(const avro::Framed& framed) {
    // No process can be told to pass it over, and another bridge may find the schema. So a registry whose replica lags
    // gets time to catch up, once for each schema.
    const Instant end = steady_now() + (lacking_.contains(framed.schema_id) ? Duration{} : time_for_a_keys_schema);
    for (; decoder_for(framed.schema_id) == nullptr; client_.pause(std::chrono::milliseconds(250))) {
        if (steady_now() >= end)
            throw JsonError(fmt::format("perhaps: the registry has no Avro schema {} for its key", framed.schema_id));
    }
    const std::string json = decode(framed, "key");
    schema::JsonReader reader(json);
    std::vector<std::string> parts;
    const auto read_part = [&](std::string_view /*name*/) {
        const schema::JsonKind kind = reader.peek();
        if (kind != schema::JsonKind::string && kind != schema::JsonKind::number)
            throw JsonError("its key is neither text nor a number, nor a record of those");
        parts.emplace_back(kind == schema::JsonKind::string ? reader.string() : reader.number());
    };
    reader.peek() == schema::JsonKind::object ? reader.object(read_part) : read_part("");
    if (parts.size() != 1) throw JsonError("its key is a record with more or fewer fields than one");
    return parts[0].substr(0, longest_key);
}

// It must be exactly one value, or it could add members to its line, or lines to the batch.
std::string_view RecordReader::body_in(const rd_kafka_message_t& record) {
    if (record.len > largest_value) throw JsonError("its value is over the limit of 1 MiB");
    std::string_view json = value_of(record);
    const std::optional<avro::Framed> framed = avro::unframe(json);
    if (options_.registry.url.empty()) {
        if (framed) throw JsonError("its value begins as those of a schema registry do. For Avro, give --format avro");
    } else if (!json.empty()) {
        if (!framed) throw JsonError("its value does not begin with the id of a schema");
        json = keep(decode(*framed, "value"));
        if (json.size() > largest_value) throw JsonError("its value is over the limit of 1 MiB as JSON");
    }
    schema::JsonReader reader(json, schema::max_input_depth);
    if (reader.at_end()) return {};
    const std::string_view body = reader.skip();
    reader.expect_end();
    return body;
}

// For a value that has been decoded.
DelicateSchema RecordReader::delicate_schema_of(const rd_kafka_message_t& record) const {
    const std::optional<avro::Framed> framed = avro::unframe(value_of(record));
    if (!framed) return {};
    const avro::Decoder& decoder = decoders_.at(framed->schema_id);
    return decoder.can_be_misread() ? DelicateSchema{framed->schema_id, &decoder.shape()} : DelicateSchema{};
}

std::string_view RecordReader::with_time(std::string_view body, const rd_kafka_message_t& record) {
    const std::int64_t time = rd_kafka_message_timestamp(&record, nullptr);
    if (time < 0) throw JsonError("it has no time");
    if (!body.starts_with('{')) throw JsonError("its value is a tombstone, or no object");
    Buffer timed;
    timed.append(fmt::format(R"({{"{}":{})", options_.time_field, time));
    schema::JsonReader reader(body, schema::max_input_depth);
    reader.object([&](std::string_view name) {
        if (name == options_.time_field) return reader.pass_over();
        timed.append(",");
        schema::append_json_string(name, timed);
        timed.append(":");
        timed.append(reader.skip());
    });
    timed.append("}");
    return keep(std::string(timed.view()));
}

std::string RecordReader::decode(const avro::Framed& framed, std::string_view part) {
    avro::Decoder* const decoder = decoder_for(framed.schema_id);
    if (decoder == nullptr)
        throw JsonError(fmt::format("the registry has no Avro schema {} for its {}", framed.schema_id, part));
    try {
        return decoder->to_json(framed.value);
    } catch (const avro::BadValue& error) {
        throw JsonError(fmt::format("its {} does not fit schema {}: {}", part, framed.schema_id, error.what()));
    }
}

// What is wrong with a schema is no fault of one record's, and so stops the bridge.
avro::Decoder* RecordReader::decoder_for(std::uint32_t schema_id) {
    if (const auto known = decoders_.find(schema_id); known != decoders_.end()) return &known->second;
    const std::optional<std::string> text = avro::fetch_schema(options_.registry, schema_id, client_);
    if (!text) {
        if (lacking_.size() == most_lacking_schemas) lacking_.clear();
        lacking_.insert(schema_id);
        return nullptr;
    }
    try {
        return &decoders_.try_emplace(schema_id, *text).first->second;
    } catch (const avro::BadValue& error) {
        throw std::runtime_error(fmt::format("cannot use schema {}: {}", schema_id, error.what()));
    }
}

std::string_view RecordReader::keep(std::string body) {
    bytes_of_bodies_ += body.size();
    return bodies_.emplace_back(std::move(body));
}

}  // namespace tandem::kafka
