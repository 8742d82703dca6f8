#include "script/values.hpp"

#include <charconv>
#include <cmath>
#include <set>

#include "module/schema/utf8.hpp"

namespace tandem::script {
namespace {

struct Range {
    double lowest;
    double highest;
};

Range range_of(const Shape& shape) {
    constexpr double largest_exact = 0x1p53 - 1;
    constexpr double latest_date = 8.64e15;
    if (shape.form == Form::date) return {-latest_date, latest_date};
    const bool is_signed = shape.type.kind == Kind::signed_integer;
    if (shape.type.size == sizeof(std::uint64_t)) return {is_signed ? -largest_exact : 0, largest_exact};
    const auto count = static_cast<double>(std::uint64_t{1} << (8 * shape.type.size));
    return is_signed ? Range{-count / 2, count / 2 - 1} : Range{0, count - 1};
}

std::string describe_integer(const Shape& shape) {
    if (shape.form == Form::date) return "a valid Date";
    if (shape.form == Form::bigint)
        return shape.type.kind == Kind::signed_integer ? "a bigint of 64 bits" : "a bigint from 0 to 2^64 - 1";
    const Range range = range_of(shape);
    return "a whole number from " + spell_number(range.lowest) + " to " + spell_number(range.highest);
}

}  // namespace

UsualOrder::UsualOrder(const Engine& engine, std::span<const EngineName> fields, std::vector<std::uint32_t> its_places)
    : places(std::move(its_places)), ranks(fields.size()), sample(engine(tandem_engine_new_object, undefined)) {
    std::vector<EngineName> in_order;
    for (std::uint32_t rank = 0; rank < fields.size(); ++rank) {
        const std::uint32_t place = places.empty() ? rank : places[rank];
        ranks[place] = rank;
        in_order.push_back(fields[place]);
        engine(tandem_engine_define, sample, fields[place], undefined);
    }
    if (!fields.empty()) names = engine.copy_in({reinterpret_cast<const char*>(in_order.data()), fields.size_bytes()});
}

bool Shapes::are_alike(TypeId one, TypeId other) const {
    const auto outside_of = [&](TypeId type) {
        Shape shape = list[type];
        if (shape.type.kind == Kind::structure) shape.type.name.clear();
        shape.enum_name.clear();
        for (description::Part& part : shape.type.parts) part = {part.name};
        return encode_value(shape);
    };
    std::set<std::pair<TypeId, TypeId>> seen;
    for (std::vector<std::pair<TypeId, TypeId>> left{{one, other}}; !left.empty();) {
        const auto [first, second] = left.back();
        left.pop_back();
        if (first == second || !seen.emplace(first, second).second) continue;
        if (outside_of(first) != outside_of(second)) return false;
        for (std::size_t place = 0; const description::Part& part : list[first].type.parts)
            left.emplace_back(part.type, list[second].type.parts[place++].type);
    }
    return true;
}

Misfit::Misfit(std::string_view wanted, std::string_view found)
    : text_(std::string(" must be ").append(wanted).append(", but is ").append(found)) {}

std::string describe(const Shape& shape) {
    if (!shape.choices.empty()) return shape.choices;
    switch (shape.type.kind) {
        case Kind::boolean:
            return "a boolean";
        case Kind::signed_integer:
        case Kind::unsigned_integer:
            return describe_integer(shape);
        case Kind::floating:
            return shape.type.size == sizeof(float) ? "a number within the range of a Float32" : "a number";
        case Kind::text:
            return "a string of well-formed Unicode";
        case Kind::set:
            return "a Set";
        case Kind::map:
            return shape.form == Form::record ? "an object" : "a Map";
        case Kind::tuple:
            return "an array of " + std::to_string(shape.type.parts.size());
        case Kind::structure:
            return "an object";
        case Kind::variant:
            return "one of its union's types";
        default:
            return shape.form == Form::typed_array ? "a typed array of its declared kind" : "an array";
    }
}

std::string spell_number(double number) {
    std::array<char, 32> digits{};
    char* const last = digits.data() + digits.size();
    const bool is_whole = std::fabs(number) < 1e21 && std::trunc(number) == number;
    if (std::isnan(number)) return "NaN";
    return {digits.data(), is_whole ? std::to_chars(digits.data(), last, number, std::chars_format::fixed).ptr
                                    : std::to_chars(digits.data(), last, number).ptr};
}

std::string spell_text(std::string_view text) {
    constexpr std::size_t longest = 60;
    if (!schema::is_utf8(text)) return "one that is not";
    if (text.size() > longest) return "a string of " + std::to_string(text.size()) + " bytes";
    return std::string("\"").append(text).append("\"");
}

bool holds_number(const Shape& shape, double number) {
    if (!shape.numbers.empty()) return std::ranges::count(shape.numbers, number) != 0;
    if (shape.type.kind == Kind::boolean) return true;
    if (shape.type.kind == Kind::floating) {
        return shape.type.size == sizeof(double) || !std::isfinite(number) ||
               std::fabs(number) <= std::numeric_limits<float>::max();
    }
    const Range range = range_of(shape);
    return number >= range.lowest && number <= range.highest &&
           static_cast<double>(static_cast<std::int64_t>(number)) == number;
}

bool holds_text(const Shape& shape, std::string_view text) {
    return shape.texts.empty() ? schema::is_utf8(text) : std::ranges::count(shape.texts, text) != 0;
}

// In the order of QuickJS's JSTypedArrayEnum, which begins with the clamped bytes.
std::uint32_t kind_of_typed_array(const description::Type& item) {
    constexpr std::uint32_t first_integer = engine_typed_array + 1;
    constexpr std::uint32_t first_float = engine_typed_array + 9;
    if (item.kind == Kind::floating) return first_float + (item.size == sizeof(double) ? 1 : 0);
    return first_integer + 2 * std::countr_zero(item.size) + (item.kind == Kind::unsigned_integer ? 1 : 0);
}

}  // namespace tandem::script
