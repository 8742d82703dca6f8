// Turns values of one Avro schema into JSON. That depends on nothing else, so a repeated record gives the same input.
#pragma once

#include "tools/kafka/avro/library.hpp"
#include "tools/kafka/avro/shape.hpp"

namespace tandem::kafka::avro {

// Each call throws BadValue. For one thread.
class Decoder {
public:
    explicit Decoder(std::string_view schema);

    [[nodiscard]] const Shape& shape() const { return shapes_.root(); }
    [[nodiscard]] bool can_be_misread() const { return can_be_misread_; }
    [[nodiscard]] std::string to_json(std::string_view bytes);

private:
    Datum datum_;
    Shapes shapes_;
    bool can_be_misread_ = avro::can_be_misread(shapes_.root());
};

}  // namespace tandem::kafka::avro
