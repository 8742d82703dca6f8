// Reads the fields that a query names straight from a C++ process's object, by <tandem/field_places.hpp>. It gives what
// a FieldReader gives for the same state once that has been saved.
#pragma once

#include <span>

#include "module/schema/schema.hpp"
#include "query/plan.hpp"
#include "query/value.hpp"

namespace tandem::query {

class PlacedFields {
public:
    // Empty unless the module has told of a place for each.
    static std::optional<PlacedFields> find(const schema::Schema& schema, const schema::Process& process,
                                            const std::vector<FieldPath>& paths);

    void prefetch(const void* object) const;
    // One cell for each path, whose bytes last until the object changes.
    void read(const void* object, std::span<Value> cells) const;

private:
    struct Field {
        std::uint64_t offset = 0;
        std::vector<std::uint64_t> flags;
        schema::Kind kind = schema::Kind::boolean;
        std::uint64_t size = 0;
    };

    static Value value_at(const char* at, const Field& field);

    std::vector<Field> fields_;
};

}  // namespace tandem::query
