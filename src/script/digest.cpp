#include "script/digest.hpp"

#include <bit>
#include <cmath>
#include <cstring>
#include <set>

namespace tandem::script {
namespace {

constexpr std::string_view start_of_frame = "    at ";

// An error's stack has lines such as "    at onBill (bundle:12:5)", which any change to the program moves.
std::pair<std::string_view, std::string_view> around_stack(std::string_view text) {
    const std::size_t last = text.find("(bundle:") == std::string_view::npos ? 0 : text.rfind("(bundle:");
    const std::size_t first = text.substr(0, last).find(start_of_frame);
    if (first == std::string_view::npos) return {text, {}};
    return {text.substr(0, first), text.substr(std::min(text.find(')', last), text.size()))};
}

}  // namespace

void Digest::add_message(TypeId type, std::string_view bytes) {
    hashes_["'s type"].add(shapes_[type].type.name);
    ValueReader reader(shapes_, bytes, engine_);
    add_encoded(reader, type, "", 0, Width::compact);
}

void Digest::add_encoded(ValueReader& reader, TypeId type, const std::string& path, std::size_t depth, Width width) {
    constexpr std::size_t most_fields_in_a_path = 6;  // A type may hold itself.
    const Shape& shape = shapes_[type];
    const std::vector<description::Part>& parts = shape.type.parts;
    detail::Input& in = reader.input();
    detail::ShapeHash& hash = hashes_[path];
    if (shape.type.kind == Kind::optional) {
        in.flag() ? add_encoded(reader, parts[0].type, path, depth, Width::compact) : hash.add("absent");
    } else if (shape.type.kind == Kind::variant) {
        add_encoded(reader, parts.at(in.varint()).type, path, depth, Width::compact);
    } else if (shape.type.kind == Kind::structure) {
        if (parts.empty()) in.flag();
        for (const description::Part& field : parts) {
            const std::string its_path = depth < most_fields_in_a_path ? path + "." + field.name : path;
            add_encoded(reader, field.type, its_path, depth + 1, Width::compact);
        }
    } else if (!parts.empty() && shape.form != Form::typed_array) {
        add_items(reader, shape, path, depth);
    } else {
        const Value value = reader.read(type, width);
        // An enumerator counts by its name, since a deploy may give it another number.
        const auto is_it = [&](const auto& each) {
            return static_cast<double>(each.number) == engine_.number_of(value);
        };
        const auto named = std::ranges::find_if(shape.enumerators, is_it);
        named == shape.enumerators.end() ? add_surface(value, hash) : hash.add(named->name);
        engine_.release(value);
    }
}

void Digest::add_items(ValueReader& reader, const Shape& shape, const std::string& path, std::size_t depth) {
    const Kind kind = shape.type.kind;
    const Width width = kind == Kind::list || kind == Kind::set ? Width::full : Width::compact;
    const std::size_t count = kind == Kind::tuple ? 1 : reader.input().count(1);
    const std::string of_items = path.ends_with("[]") ? path : path + "[]";
    hashes_[path].add(count);
    for (std::size_t left = count; left > 0; --left) {
        for (const description::Part& part : shape.type.parts) add_encoded(reader, part.type, of_items, depth, width);
    }
}

void Digest::add_nearest_parts(Value root) {
    constexpr std::size_t most_parts = 64;
    std::vector<std::pair<std::string, Value>> found{{"", root}};
    for (std::size_t next = 0; next < found.size(); ++next) {
        const auto [path, value] = found[next];
        // The compiler has a better hash of the function that a handler gives to ctx.state.
        if (next > 0 || engine_.kind_of(root) != engine_other) add_glance(value, hashes_[path]);
        if (found.size() == most_parts) continue;
        const Value parts = engine_(tandem_engine_parts_of, value, 0, most_parts - found.size(), /*opens_image=*/1);
        const std::size_t count = engine_(tandem_engine_length_of, parts);
        for (std::size_t place = 0; place < count; place += 2)
            found.emplace_back(path + "." + engine_.text_of(engine_.item(parts, place)),
                               engine_.item(parts, place + 1));
        engine_.release(parts);
    }
}

std::uint32_t Digest::hash_of_whole(Value root) const {
    constexpr std::uint32_t parts_at_once = 1U << 16U;  // A large table must not need as much memory again.
    detail::ShapeHash hash;
    std::set<Value> seen;
    std::vector<Value> unopened;
    const auto add = [&](Value value) {
        add_package(value, hash);
        const std::uint32_t marks = engine_(tandem_engine_hash_of_code, value, /*has_only_marks=*/1);
        marks != 0 ? hash.add(marks) : add_surface(value, hash);
        const std::uint32_t kind = engine_.kind_of(value);
        const bool has_parts =
            marks != 0 || kind == engine_object || kind == engine_array || kind == engine_map || kind == engine_set;
        if (has_parts && seen.insert(value).second) unopened.push_back(value);
    };
    for (add(root); !unopened.empty();) {
        const Value holder = unopened.back();
        unopened.pop_back();
        for (std::uint32_t first = 0, count = parts_at_once; count == parts_at_once; first += count) {
            const Value parts = engine_(tandem_engine_parts_of, holder, first, parts_at_once, /*opens_image=*/1);
            count = engine_(tandem_engine_length_of, parts) / 2;
            hash.add(count);
            for (std::uint32_t place = 0; place < 2 * count; ++place) {
                const Value part = engine_.item(parts, place);
                add(part);
                engine_.release(part);
            }
            engine_.release(parts);
        }
    }
    return (hash.value() ^ (hash.value() >> 32U)) & INT32_MAX;
}

void Digest::add_glance(Value value, detail::ShapeHash& hash) const {
    constexpr std::uint32_t longest = 128;
    add_package(value, hash);
    if (engine_(tandem_engine_is_scratch, value) != 0) return;  // A replay skips the calls that filled it.
    const std::uint32_t kind = engine_.kind_of(value);
    if (kind == engine_string) {
        const Value head = engine_(tandem_engine_head_of, value, longest);
        const bool has_stack = engine_.text_of(head).find(start_of_frame) != std::string::npos;
        if (!has_stack) hash.add(engine_(tandem_engine_length_of, value));
        add_surface(has_stack ? value : head, hash);
        engine_.release(head);
    } else if (kind >= engine_typed_array) {
        const std::string_view bytes = engine_.bytes_at(engine_(tandem_engine_bytes_of, value));
        hash.add(bytes.size());
        add_bytes(bytes.substr(0, longest), hash);
    } else {
        add_surface(value, hash);
    }
}

// If the value is a package's function, or an object of its class.
void Digest::add_package(Value value, detail::ShapeHash& hash) const {
    if (!program_.has_packages || !has_tag(value, engine_tag_object)) return;
    const std::uint32_t line = engine_(tandem_engine_line_of_maker, static_cast<EngineAddress>(value));
    if (const File* const file = program_.file_at(line); file != nullptr && file->hash != 0) hash.add(file->hash);
}

// It burns fuel, or a loop of calls would meet the node's limit first.
void Digest::add_bytes(std::string_view bytes, detail::ShapeHash& hash) const {
    constexpr std::size_t word = sizeof(std::uint64_t);
    engine_.machine().raw()->fuel -= static_cast<std::int64_t>(bytes.size() / word);
    hash.add(bytes.size());
    for (std::size_t at = 0; at < bytes.size(); at += word) {
        std::uint64_t bits = 0;
        std::memcpy(&bits, bytes.data() + at, std::min(word, bytes.size() - at));
        hash.add(bits);
    }
}

// All that a value is apart from its parts.
void Digest::add_surface(Value value, detail::ShapeHash& hash) const {
    const std::uint32_t kind = engine_.kind_of(value);
    if (kind == engine_number || kind == engine_date) {
        const double number = engine_.number_of(value);
        std::isnan(number) ? hash.add("NaN") : hash.add(std::bit_cast<std::uint64_t>(number));
    } else if (kind == engine_string || kind == engine_bigint || value == undefined || value == null ||
               has_tag(value, engine_tag_bool)) {
        engine_.with_text(value, [&](std::string_view text) {
            const auto [before, after] = around_stack(text);
            add_bytes(before, hash);
            if (!after.empty()) add_bytes(after, hash);
        });
    } else if (kind >= engine_typed_array) {
        add_bytes(engine_.bytes_at(engine_(tandem_engine_bytes_of, value)), hash);
    } else if (kind == engine_map || kind == engine_set) {
        add_surface(engine_.get(value, "size"), hash);
    } else {
        hash.add(kind == engine_array ? engine_(tandem_engine_length_of, value)
                                      : engine_(tandem_engine_hash_of_code, value, /*has_only_marks=*/0));
    }
}

Value Digest::to_value() const {
    constexpr std::string_view digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    constexpr unsigned digits_of_a_hash = 6;
    constexpr unsigned bits_of_a_digit = 6;
    std::string paths;
    std::string hashes;
    for (const auto& [path, hash] : hashes_) {
        for (const char letter : path) paths += letter == '\n' ? ' ' : letter;
        paths += '\n';
        const std::uint64_t folded = hash.value() ^ (hash.value() >> 28U);
        for (unsigned place = 0; place < digits_of_a_hash; ++place)
            hashes += digits[(folded >> (bits_of_a_digit * place)) % digits.size()];
    }
    const Value pair = engine_(tandem_engine_new_collection, engine_array);
    engine_(tandem_engine_add, pair, engine_.string(paths), undefined);
    engine_(tandem_engine_add, pair, engine_.string(hashes), undefined);
    return pair;
}

}  // namespace tandem::script
