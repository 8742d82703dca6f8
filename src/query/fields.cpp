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
    Wanted all;
    for (std::size_t cell = 0; const FieldPath& path : paths) {
        Wanted* wanted = &all;
        for (const std::string& step : path) wanted = &wanted->within[step];
        wanted->cell = cell++;
    }
    add_stretches(state, std::move(all));
    while (!stretches_.empty() && !stretches_.back().wanted.cell && stretches_.back().wanted.within.empty())
        stretches_.pop_back();
}

void FieldReader::add_stretches(TypeId id, Wanted wanted) {
    const Type& type = schema_.type(id);
    if (type.kind == schema::Kind::structure && !type.parts.empty() && !wanted.cell) {
        for (const auto& field : type.parts) add_stretches(field.type, std::move(wanted.within[field.name]));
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
    std::ranges::fill(cells, Value());
    Input in(state);
    for (const Stretch& stretch : stretches_) {
        if (stretch.wanted.cell || !stretch.wanted.within.empty()) {
            walk(stretch.type, stretch.wanted, in, cells);
        } else if (stretch.skipped == Stretch::Skipped::as_varint) {
            in.varint();
        } else {
            stretch.skipped == Stretch::Skipped::by_size ? in.take(stretch.size) : skip(stretch.type, in);
        }
    }
    schema::require_ok(in);
}

void FieldReader::walk(TypeId id, const Wanted& wanted, Input& in, std::span<Value> cells) const {
    if (wanted.cell) {
        Input again = in;
        cells[*wanted.cell] = read_value(id, wanted.within.empty() ? in : again);
        if (wanted.within.empty()) return;
    }
    for (; schema_.type(id).kind == schema::Kind::optional; id = schema_.type(id).parts[0].type) {
        if (!in.flag()) return;
    }
    const auto step_into = [&](std::string_view name, TypeId part) {
        const auto found = wanted.within.find(name);
        found == wanted.within.end() ? static_cast<void>(skip(part, in)) : walk(part, found->second, in, cells);
    };
    const Type& type = schema_.type(id);
    if (type.kind == schema::Kind::variant) {
        const description::Part& held = schema::read_alternative(in, type);
        step_into(held.name, held.type);
    } else if (type.kind == schema::Kind::structure && !type.parts.empty()) {
        for (const auto& field : type.parts) step_into(field.name, field.type);
    } else if (is_map_by_text(schema_, type)) {
        for (std::size_t left = schema::read_count(in, type); left != 0; --left)
            step_into(in.take(in.count(1)), type.parts[1].type);
    } else {
        skip(id, in);
    }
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
