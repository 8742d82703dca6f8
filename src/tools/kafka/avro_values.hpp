// The values that `kafka out` writes with `--format avro`. Each type's schema follows from the running module.
#pragma once

#include <set>

#include "tools/kafka/avro/encoder.hpp"
#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

class AvroValues {
public:
    AvroValues(const OutOptions& options, PatientClient& client);

    // It lasts until the next call. Throws std::runtime_error if the record cannot be written, or Stopped.
    std::string_view encode(const std::string& type, std::string_view json);

private:
    struct Known {
        avro::Encoder encoder;
        std::optional<std::uint32_t> schema_id;
        std::set<std::string> lost_fields;

        Known(std::shared_ptr<const schema::Schema> module, schema::TypeId type) : encoder(std::move(module), type) {}
    };

    Known& find(const std::string& type);
    // These return whether a deploy has changed the types.
    bool refresh();
    bool refresh_soon();

    const OutOptions& options_;
    PatientClient& client_;
    bool has_one_type_ = false;
    std::shared_ptr<const schema::Schema> module_;
    std::map<std::string, Known> known_;
    std::string value_;
};

}  // namespace tandem::kafka
