// Gives one of a module's types an Avro schema.
#pragma once

#include "module/schema/walk.hpp"

namespace tandem::kafka::avro {

// The bridge of 0.7.0 gave one name to all tuples, variants and entries of one type, and stated no units. A subject
// that it has begun may take only that style. Values have the same bytes in both.
enum class Style : bool { present, of_0_7_0 };

// Throws BadValue.
std::string write_schema(const schema::Schema& module, schema::TypeId type, Style style);

// Avro has no union within a union, and JSON has one null for both.
inline schema::TypeId without_optionals(const schema::Schema& module, schema::TypeId id) {
    while (module.type(id).kind == schema::Kind::optional) id = module.type(id).parts[0].type;
    return id;
}

}  // namespace tandem::kafka::avro
