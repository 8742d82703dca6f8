// Reads the fields that a query names from a saved state, and nothing beyond the last of them. A step of a path names a
// field of a struct, an alternative of a variant or a key of a map. A value is null if the state lacks such a step.
#pragma once

#include <span>

#include "module/schema/walk.hpp"
#include "query/plan.hpp"
#include "query/value.hpp"

namespace tandem::query {

// What an optional holds, or else the type itself.
schema::TypeId without_optional(const schema::Schema& schema, schema::TypeId id);
// A step can name its keys.
bool is_map_by_text(const schema::Schema& schema, const schema::Type& type);

// The number that JSON shows for a float, so that 0.1 in a query finds 0.1F.
double as_shown(float number);

class FieldReader {
public:
    // The schema and the paths must outlive it.
    FieldReader(const schema::Schema& schema, schema::TypeId state, const std::vector<FieldPath>& paths);

    // One cell for each path, whose bytes lie in `state`. Throws std::runtime_error if that is malformed.
    void read(ByteView state, std::span<Value> cells) const;

private:
    struct Wanted {
        std::size_t cell = 0;
        std::span<const std::string> rest;  // Of its path.
    };
    // The state is a run of these, since a struct is only its fields.
    struct Stretch {
        enum class Skipped : std::uint8_t { as_varint, by_size, by_walk };

        schema::TypeId type = 0;
        Skipped skipped = Skipped::by_walk;
        std::size_t size = 0;
        std::vector<Wanted> wanted;
    };

    void add_stretches(schema::TypeId id, std::vector<Wanted> wanted);
    Value reach(schema::TypeId id, std::span<const std::string> path, schema::Input& in) const;
    Value read_value(schema::TypeId id, schema::Input& in) const;
    ByteView skip(schema::TypeId id, schema::Input& in) const;

    const schema::Schema& schema_;
    std::vector<Stretch> stretches_;
};

}  // namespace tandem::query
