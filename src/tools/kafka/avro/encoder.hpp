// Gives one of a module's messages an Avro schema, and writes its records in that.
#pragma once

#include "module/schema/schema.hpp"
#include "tools/kafka/avro/library.hpp"

namespace tandem::kafka::avro {

// Each call throws BadValue. For one thread.
class Encoder {
public:
    Encoder(std::shared_ptr<const schema::Schema> module, schema::TypeId type);

    [[nodiscard]] const std::string& schema() const { return schema_; }
    // A field that the JSON lacks gets its default, as for a record that is older than the field. Returns the name of
    // one that the type lacks, if any, which it has left out.
    std::string append(std::string_view json, std::string& out);

private:
    std::shared_ptr<const schema::Schema> module_;
    schema::TypeId type_;
    std::string schema_;
    Datum datum_;
};

}  // namespace tandem::kafka::avro
