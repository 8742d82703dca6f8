#include "query/placed_fields.hpp"

#include <algorithm>
#include <tandem/field_places.hpp>

#include "base/prefetch.hpp"
#include "query/fields.hpp"

namespace tandem::query {
namespace {

std::vector<description::FieldPlace> places_in(const schema::Schema& schema, const schema::Process& process) {
    for (const auto& [what, on, detail] : schema.remarks()) {
        description::FieldPlaces places;
        if (what == description::field_places_remark && on == process.state && decode_value(detail, places) &&
            places.process == process.name)
            return places.fields;
    }
    return {};
}

template <class Signed>
Integer integer_at(const char* at, bool is_signed) {
    return is_signed ? Integer{word_at<Signed>(at)} : Integer{word_at<std::make_unsigned_t<Signed>>(at)};
}

}  // namespace

std::optional<PlacedFields> PlacedFields::find(const schema::Schema& schema, const schema::Process& process,
                                               const std::vector<FieldPath>& paths) {
    const std::vector<description::FieldPlace> places = places_in(schema, process);
    PlacedFields found;
    for (const FieldPath& path : paths) {
        const auto place = std::ranges::find(places, path, &description::FieldPlace::path);
        if (place == places.end()) return std::nullopt;
        schema::TypeId id = process.state;
        for (const std::string& step : path) {
            const description::Part* const field = schema::find_field(schema.type(id), step);
            if (field == nullptr) return std::nullopt;
            id = without_optional(schema, field->type);
        }
        found.fields_.push_back({place->offset, place->flags, schema.type(id).kind, schema.type(id).size});
    }
    return found;
}

void PlacedFields::prefetch(const void* object) const {
    for (const Field& field : fields_) prefetch_line(reinterpret_cast<std::uintptr_t>(object) + field.offset);
}

void PlacedFields::read(const void* object, std::span<Value> cells) const {
    const auto* const start = static_cast<const char*>(object);
    for (auto cell = cells.begin(); const Field& field : fields_) {
        bool is_there = true;
        for (const std::uint64_t flag : field.flags) is_there = is_there && start[flag] != 0;
        *cell++ = is_there ? value_at(start + field.offset, field) : Value();
    }
}

inline Value PlacedFields::value_at(const char* at, const Field& field) {
    if (field.kind == schema::Kind::boolean) return Value::of_truth(*at != 0);
    if (field.kind == schema::Kind::text)
        return Value::of_bytes({word_at<const char*>(at), word_at<std::size_t>(at + sizeof(const char*))});
    if (field.kind == schema::Kind::floating)
        return Value::of_real(field.size == sizeof(float) ? as_shown(word_at<float>(at)) : word_at<double>(at));
    const bool is_signed = field.kind == schema::Kind::signed_integer;
    if (field.size == 8) return Value::of_integer(integer_at<std::int64_t>(at, is_signed));
    if (field.size == 4) return Value::of_integer(integer_at<std::int32_t>(at, is_signed));
    return Value::of_integer(field.size == 2 ? integer_at<std::int16_t>(at, is_signed)
                                             : integer_at<std::int8_t>(at, is_signed));
}

}  // namespace tandem::query
