// Writes the values of one of a module's types in Avro.
#pragma once

#include "tools/kafka/avro/library.hpp"
#include "tools/kafka/avro/schema_writer.hpp"

namespace tandem::kafka::avro {

// Each call throws BadValue. For one thread.
class Encoder {
public:
    Encoder(std::shared_ptr<const schema::Schema> module, schema::TypeId type)
        : module_(std::move(module)), type_(type), schema_(write_schema(*module_, type, Style::present)) {}

    [[nodiscard]] const std::string& schema() const { return schema_; }
    [[nodiscard]] std::string schema_of_0_7_0() const { return write_schema(*module_, type_, Style::of_0_7_0); }
    // `value` is in the module's own encoding, and has no fingerprint.
    void append(ByteView value, std::string& out);

private:
    std::shared_ptr<const schema::Schema> module_;
    schema::TypeId type_;
    std::string schema_;
    Buffer json_;
};

}  // namespace tandem::kafka::avro
