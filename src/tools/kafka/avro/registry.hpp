// A schema registry with Confluent's interface, and the five bytes with which a record names its schema there.
#pragma once

#include <optional>

#include "tools/kafka/kafka.hpp"

namespace tandem::kafka::avro {

struct RegistryPlace {
    std::string url;  // Empty unless the format is Avro.
    std::string login;
    std::string ca_file;
};

// Takes the registry's own settings out of those for librdkafka.
RegistryPlace take_registry_place(std::string url, Settings& settings);

struct Framed {
    std::uint32_t schema_id = 0;
    std::string_view value;
};
std::optional<Framed> unframe(std::string_view bytes);
std::string frame_for(std::uint32_t schema_id);

struct SchemaRefused : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// These wait through the registry's outages. They throw SchemaRefused if it refuses, or what `pause` does.
// Empty if the registry has no Avro schema of that id.
std::optional<std::string> fetch_schema(const RegistryPlace& place, std::uint32_t id, const PatientClient& client);
std::uint32_t register_schema(const RegistryPlace& place, const std::string& subject, const std::string& schema,
                              const PatientClient& client);
void check_registry(const RegistryPlace& place, const PatientClient& client);

}  // namespace tandem::kafka::avro
