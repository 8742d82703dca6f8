#include "query/fields.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace tandem::query {

using schema::Input;
using schema::Type;
using schema::TypeId;

TypeId without_optional(const schema::Schema& schema, TypeId id) {
    while (schema.type(id).kind == schema::Kind::optional) id = schema.type(id).parts[0].type;
    return id;
}

bool is_map_by_text(const schema::Schema& schema, const Type& type) {
    return type.kind == schema::Kind::map && schema.type(type.parts[0].type).kind == schema::Kind::text;
}

double as_shown(float number) {
    constexpr float exact_below = 1 << 23;
    if (!std::isfinite(number) || (std::abs(number) < exact_below && number == std::trunc(number))) return number;
    std::array<char, 32> text{};
    double shown = 0;
    std::from_chars(text.data(), std::to_chars(text.begin(), text.end(), number).ptr, shown);
    return shown;
}

FieldReader::FieldReader(const schema::Schema& schema, TypeId state, const std::vector<FieldPath>& paths)
    : schema_(schema) {
    std::vector<Wanted> wanted;
    wanted.reserve(paths.size());
    for (const FieldPath& path : paths) wanted.push_back({wanted.size(), path});
    add_stretches(state, std::move(wanted));
    while (!stretches_.empty() && stretches_.back().wanted.empty()) stretches_.pop_back();
}

void FieldReader::add_stretches(TypeId id, std::vector<Wanted> wanted) {
    const Type& type = schema_.type(id);
    const bool is_wanted_whole = std::ranges::any_of(wanted, [](const Wanted& each) { return each.rest.empty(); });
    if (type.kind == schema::Kind::structure && !type.parts.empty() && !is_wanted_whole) {
        for (const auto& field : type.parts) {
            std::vector<Wanted> within;
            for (const auto& [cell, rest] : wanted) {
                if (rest.front() == field.name) within.push_back({cell, rest.subspan(1)});
            }
            add_stretches(field.type, std::move(within));
        }
        return;
    }
    Stretch& stretch = stretches_.emplace_back(Stretch{.type = id, .wanted = std::move(wanted)});
    if (schema::is_integer(type) && schema::is_varint(type, schema::Width::compact)) {
        stretch.skipped = Stretch::Skipped::as_varint;
    } else if (schema::is_number(type) || type.kind == schema::Kind::boolean) {
        stretch.skipped = Stretch::Skipped::by_size;
        stretch.size = schema_.smallest_size(id);
    }
}

void FieldReader::read(ByteView state, std::span<Value> cells) const {
    Input in(state);
    for (const Stretch& stretch : stretches_) {
        if (stretch.wanted.size() == 1 && stretch.wanted[0].rest.empty()) {
            cells[stretch.wanted[0].cell] = read_value(stretch.type, in);
            continue;
        }
        for (const auto& [cell, rest] : stretch.wanted) {
            Input again = in;
            cells[cell] = reach(stretch.type, rest, again);
        }
        if (stretch.skipped == Stretch::Skipped::as_varint) {
            in.varint();
        } else {
            stretch.skipped == Stretch::Skipped::by_size ? in.take(stretch.size) : skip(stretch.type, in);
        }
    }
    schema::require_ok(in);
}

Value FieldReader::reach(TypeId id, std::span<const std::string> path, Input& in) const {
    if (path.empty()) return read_value(id, in);
    const Type& type = schema_.type(id);
    if (type.kind == schema::Kind::optional) return in.flag() ? reach(type.parts[0].type, path, in) : Value();
    if (type.kind == schema::Kind::variant) {
        const description::Part& held = schema::read_alternative(in, type);
        return held.name == path.front() ? reach(held.type, path.subspan(1), in) : Value();
    }
    if (type.kind == schema::Kind::structure) {
        for (const auto& field : type.parts) {
            if (field.name == path.front()) return reach(field.type, path.subspan(1), in);
            skip(field.type, in);
        }
    }
    if (is_map_by_text(schema_, type)) {
        for (std::size_t left = schema::read_count(in, type); left != 0; --left) {
            if (in.take(in.count(1)) == path.front()) return reach(type.parts[1].type, path.subspan(1), in);
            skip(type.parts[1].type, in);
        }
    }
    return {};
}

Value FieldReader::read_value(TypeId id, Input& in) const {
    const Type& type = schema_.type(id);
    switch (type.kind) {
        case schema::Kind::signed_integer:
            return Value::of_integer(static_cast<std::int64_t>(read_integer(in, type, schema::Width::compact)));
        case schema::Kind::unsigned_integer:
            return Value::of_integer(read_integer(in, type, schema::Width::compact));
        case schema::Kind::boolean:
            return Value::of_truth(in.flag());
        case schema::Kind::floating: {
            const double real = schema::read_floating(in, type);
            return Value::of_real(type.size == sizeof(float) ? as_shown(static_cast<float>(real)) : real);
        }
        case schema::Kind::text:
            return Value::of_bytes(in.take(in.count(1)));
        case schema::Kind::optional:
            return in.flag() ? read_value(type.parts[0].type, in) : Value();
        default:
            return Value::of_bytes(skip(id, in));
    }
}

ByteView FieldReader::skip(TypeId id, Input& in) const {
    schema::Path path(schema::Origin::module);
    return schema::skip_value(schema_, id, schema::Width::compact, in, path);
}

}  // namespace tandem::query
