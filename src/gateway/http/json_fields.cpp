#include "gateway/http/json_fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "base/wire.hpp"
#include "gateway/http/text.hpp"
#include "gateway/refusal.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::gateway {
namespace {

using schema::JsonKind;
using schema::JsonReader;

void expect(JsonReader& reader, JsonKind kind, std::string_view name) {
    if (reader.peek() == kind) return;
    throw Refusal(fmt::format("{}: expected {}, got {}", name, describe(kind), describe(reader.peek())));
}

void read_field(JsonReader& reader, std::string_view name, std::string& into) {
    expect(reader, JsonKind::string, name);
    into = reader.string();
}

void read_field(JsonReader& reader, std::string_view name, std::uint64_t& into) {
    expect(reader, JsonKind::number, name);
    std::string_view fraction = reader.number();
    const std::string_view written = fraction;
    const std::string_view whole = take_until(fraction, '.');
    // Tools that hold every number as a float write 7 as 7.0.
    into = parse_count(fraction.find_first_not_of('0') == std::string_view::npos ? whole : written, name);
}

void read_field(JsonReader& reader, std::string_view name, std::optional<std::uint64_t>& into) {
    read_field(reader, name, into.emplace());
}

void read_field(JsonReader& reader, std::string_view name, bool& into) {
    expect(reader, JsonKind::boolean, name);
    into = reader.boolean();
}

void read_field(JsonReader& reader, std::string_view name, std::vector<std::string>& into) {
    expect(reader, JsonKind::array, name);
    reader.array([&] { read_field(reader, name, into.emplace_back()); });
}

void read_field(JsonReader& reader, std::string_view /*name*/, RawJson& into) {
    into.text = reader.skip();
}

bool is_empty(const JsonField& field) {
    return std::visit(wire::Overloaded{[](std::string* text) { return text->empty(); },
                                       [](std::vector<std::string>* list) { return list->empty(); },
                                       [](auto* /*other*/) { return false; }},
                      field.into);
}

[[noreturn]] void refuse_unknown(std::string_view key, std::initializer_list<JsonField> fields) {
    std::vector<std::string_view> names;
    for (const JsonField& field : fields) names.push_back(field.name);
    throw Refusal(fmt::format("unknown field {}; the fields are: {}", excerpt(key), fmt::join(names, ", ")));
}

}  // namespace

void read_json_fields(std::string_view json, std::initializer_list<JsonField> fields) try {
    std::bitset<32> seen;
    JsonReader reader(json);
    if (!reader.at_end()) {
        expect(reader, JsonKind::object, "the JSON text");
        reader.object([&](std::string_view key) {
            const JsonField* field = std::ranges::find(fields, key, &JsonField::name);
            if (field == fields.end()) refuse_unknown(key, fields);
            auto was_seen = seen[static_cast<std::size_t>(field - fields.begin())];
            if (was_seen) throw Refusal(fmt::format("{}: given twice", field->name));
            was_seen = true;
            std::visit([&](auto* into) { read_field(reader, field->name, *into); }, field->into);
            if (!field->may_be_empty && is_empty(*field))
                throw Refusal(fmt::format("{}: must not be empty, but may be left out", field->name));
        });
        reader.expect_end();
    }
    for (std::size_t place = 0; const JsonField& field : fields) {
        if (!seen[place++] && field.required) throw Refusal(fmt::format("{}: missing", field.name));
    }
} catch (const schema::JsonError& error) {
    throw Refusal(error.what());
}

}  // namespace tandem::gateway
