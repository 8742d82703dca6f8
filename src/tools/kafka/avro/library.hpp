// Apache Avro's C library, with owners for its objects, and with bounds on what a bad record can make it do.
#pragma once

#include <avro.h>

#include <memory>
#include <stdexcept>
#include <string>

namespace tandem::kafka::avro {

// The bytes are no value of their schema, or the value is not one that the other side can hold.
struct BadValue : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// Throws BadValue with the library's words unless `result` is zero.
void check(int result);

// One value of one schema, which is filled again for each record. For one thread.
class Datum {
public:
    // Throws BadValue unless the text is a schema.
    explicit Datum(std::string_view schema);
    Datum(const Datum&) = delete;
    Datum& operator=(const Datum&) = delete;
    ~Datum();

    // Throws BadValue unless the bytes are exactly one value. The schema must have no type that holds itself.
    avro_value_t& read(std::string_view bytes);

private:
    avro_schema_t schema_ = nullptr;
    avro_value_iface_t* class_ = nullptr;
    avro_value_t value_{};
};

}  // namespace tandem::kafka::avro
