// The values that `kafka out` writes with `--format avro`. Each type's schema follows from the running module.
#pragma once

#include <set>

#include "tools/kafka/avro/encoder.hpp"
#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

// By a deploy. Values that are not committed yet may have the wrong schema, and must be encoded anew.
struct TypesChanged {};

class AvroValues {
public:
    AvroValues(const OutOptions& options, PatientClient& client);

    // It lasts until the next call. Throws std::runtime_error if the record cannot be written,
    // TypesChanged or Stopped.
    std::string_view encode(const std::string& type, std::string_view json);
    // Call it before values are committed. It waits for the end of a deploy that changes types. Throws TypesChanged.
    void require_same_types();

private:
    struct Known {
        avro::Encoder encoder;
        std::optional<std::uint32_t> schema_id;
        std::set<std::string> lost_fields;

        Known(std::shared_ptr<const schema::Schema> module, schema::TypeId type) : encoder(std::move(module), type) {}
    };

    Known& find(const std::string& type);
    void await_other_types();

    const OutOptions& options_;
    PatientClient& client_;
    bool has_one_type_ = false;
    std::shared_ptr<const schema::Schema> module_;
    std::map<std::string, Known> known_;
    std::string value_;
};

}  // namespace tandem::kafka
