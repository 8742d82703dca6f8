#include "module/schema/walk.hpp"

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"

namespace tandem::schema {
namespace {

const Enum* enum_to_check(const Schema& schema, TypeId id, const Path& path) {
    return path.origin() == Origin::client ? schema.enum_of(id) : nullptr;
}

bool is_date_to_check(const Type& type, const Path& path) {
    return path.origin() == Origin::client && is_calendar(type);
}

void skip_items(const Schema& schema, const Type& type, Input& in, Path& path) {
    const std::size_t count = read_count(in, type);
    const Type& first = schema.type(type.parts[0].type);
    if (is_sequence(type) && is_number(first) && !is_date_to_check(first, path) &&
        enum_to_check(schema, type.parts[0].type, path) == nullptr) {
        in.take(count * first.size);
        return;
    }
    const Width width = is_sequence(type) ? Width::full : Width::compact;
    for (std::size_t place = 0; place < count; ++place) {
        path.enter(place);
        for (const auto& part : type.parts) skip_value(schema, part.type, width, in, path);
        path.leave();
    }
}

void skip_parts(const Schema& schema, const Type& type, Input& in, Path& path) {
    if (type.parts.empty() && in.flag()) in.fail();
    for (const auto& part : type.parts) {
        type.kind == Kind::tuple ? path.enter(static_cast<std::size_t>(&part - type.parts.data()))
                                 : path.enter(part.name);
        skip_value(schema, part.type, Width::compact, in, path);
        path.leave();
    }
}

}  // namespace

std::string Path::explain(std::string_view root, std::string_view cause) const {
    std::string where(root);
    for (const Step& step : steps_) {
        if (step.is_key) {
            where += fmt::format("[{}]", in_quotes(keys_[step.place]));
        } else {
            where += step.field.empty() ? fmt::format("[{}]", step.place) : fmt::format(".{}", step.field);
        }
    }
    return fmt::format("{}: {}", where, cause);
}

void Path::refuse_depth() const {
    throw BadValue(fmt::format("nested more than {} deep", max_depth_));
}

double read_floating(Input& in, const Type& type) {
    if (type.size == sizeof(float)) {
        float narrow = 0;
        in.copy_to(&narrow, sizeof narrow);
        return narrow;
    }
    double wide = 0;
    in.copy_to(&wide, sizeof wide);
    return wide;
}

void write_floating(Buffer& out, const Type& type, double value) {
    type.size == sizeof(float) ? write_raw(out, static_cast<float>(value)) : write_raw(out, value);
}

const description::Part& read_alternative(Input& in, const Type& variant) {
    const std::uint64_t index = in.varint();
    if (index >= variant.parts.size()) in.fail();
    require_ok(in);
    return variant.parts[index];
}

void write_alternative(Buffer& out, const Type& variant, const description::Part& alternative) {
    wire::put_varint(out, static_cast<std::uint64_t>(&alternative - variant.parts.data()));
}

void refuse_bytes() {
    throw BadValue("the bytes are cut short or out of range");
}

void require_finished(const Input& in) {
    require_ok(in);
    if (in.left() != 0) throw BadValue(fmt::format("{} bytes are left over after the last field", in.left()));
}

ByteView skip_value(const Schema& schema, TypeId id, Width width, Input& in, Path& path) {
    const char* const start = in.position();
    const Type& type = schema.type(id);
    if (is_integer(type)) {
        const std::uint64_t bits = read_integer(in, type, width);
        // Zero is what a C++ client's field holds until it is set.
        const Enum* const named = bits == 0 ? nullptr : enum_to_check(schema, id, path);
        if (named != nullptr) require_enumerator(schema, *named, bits);
        if (is_date_to_check(type, path)) require_in_calendar(type, bits);
    } else if (type.kind == Kind::floating) {
        in.take(type.size);
    } else if (type.kind == Kind::boolean) {
        in.flag();
    } else if (type.kind == Kind::text) {
        in.take(in.count(1));
    } else if (type.kind == Kind::optional) {
        if (in.flag()) skip_value(schema, type.parts[0].type, Width::compact, in, path);
    } else if (type.kind == Kind::tuple || type.kind == Kind::structure) {
        skip_parts(schema, type, in, path);
    } else if (type.kind == Kind::variant) {
        const description::Part& held = read_alternative(in, type);
        path.enter(held.name);
        skip_value(schema, held.type, Width::compact, in, path);
        path.leave();
    } else {
        skip_items(schema, type, in, path);
    }
    require_ok(in);
    return {start, static_cast<std::size_t>(in.position() - start)};
}

void write_initial(const Schema& schema, const description::Part& field, Buffer& out) {
    if (!field.initial.empty()) return out.append(field.initial);
    const std::size_t zeros = schema.smallest_size(field.type);
    std::memset(out.reserve(zeros), 0, zeros);
    out.grow(zeros);
}

const description::Part* find_field(const Type& structure, std::string_view name) {
    for (const auto& field : structure.parts) {
        if (field.name == name) return &field;
    }
    return nullptr;
}

std::string describe(const Type& type) {
    if (is_calendar(type)) return type.name;
    const std::string unit = type.name.empty() ? "" : " in units of " + type.name;
    switch (type.kind) {
        case Kind::boolean:
            return "bool";
        case Kind::signed_integer:
            return fmt::format("int{}{}", 8 * type.size, unit);
        case Kind::unsigned_integer:
            return fmt::format("uint{}{}", 8 * type.size, unit);
        case Kind::floating:
            return (type.size == sizeof(float) ? "float" : "double") + unit;
        case Kind::text:
            return "string";
        case Kind::array:
            return fmt::format("array of {}", type.size);
        case Kind::list:
            return "list";
        case Kind::set:
            return "set";
        case Kind::map:
            return "map";
        case Kind::optional:
            return "optional";
        case Kind::tuple:
            return type.parts.size() == 2 ? "pair" : fmt::format("tuple of {}", type.parts.size());
        case Kind::variant:
            return "variant";
        case Kind::structure:
            break;
    }
    return type.name;
}

std::string in_quotes(std::string_view text) {
    constexpr std::size_t longest = 64;
    Buffer out;
    append_json_string(text.substr(0, longest), out);
    if (text.size() > longest) out.append("...");
    return std::string(out.view());
}

}  // namespace tandem::schema
