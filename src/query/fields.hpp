// Reads the fields that a query names from a saved state, and nothing beyond the last of them. A step of a path names a
// field of a struct, an alternative of a variant or a key of a map. A value is null if the state lacks such a step.
#pragma once

#include <map>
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
    // Of one value. However much is wanted of a large map, it is walked once.
    struct Wanted {
        std::optional<std::size_t> cell;  // For the value itself.
        std::map<std::string_view, Wanted> within;
    };
    // The state is a run of these, since a struct is only its fields.
    struct Stretch {
        enum class Skipped : std::uint8_t { as_varint, by_size, by_walk };

        schema::TypeId type = 0;
        Skipped skipped = Skipped::by_walk;
        std::size_t size = 0;
        Wanted wanted;
    };

    void add_stretches(schema::TypeId id, Wanted wanted);
    void walk(schema::TypeId id, const Wanted& wanted, schema::Input& in, std::span<Value> cells) const;
    Value read_value(schema::TypeId id, schema::Input& in) const;
    ByteView skip(schema::TypeId id, schema::Input& in) const;

    const schema::Schema& schema_;
    std::vector<Stretch> stretches_;
};

}  // namespace tandem::query
