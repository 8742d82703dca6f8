#include "script/digest.hpp"

#include <bit>
#include <cmath>
#include <cstring>
#include <deque>
#include <set>

#include "script/contents.hpp"
#include "script/errors.hpp"

namespace tandem::script {
namespace {

constexpr std::string_view start_of_frame = "    at ";
constexpr std::uint32_t longest_glance = 128;

// An error's stack has lines such as "    at onBill (bundle:12:5)", which any change to the program moves.
std::pair<std::string_view, std::string_view> around_stack(std::string_view text) {
    const std::size_t last = text.find("(bundle:") == std::string_view::npos ? 0 : text.rfind("(bundle:");
    const std::size_t first = text.substr(0, last).find(start_of_frame);
    if (first == std::string_view::npos) return {text, {}};
    return {text.substr(0, first), text.substr(std::min(text.find(')', last), text.size()))};
}

void add_double(double number, detail::ShapeHash& hash) {
    std::isnan(number) ? hash.add("NaN") : hash.add(std::bit_cast<std::uint64_t>(number));
}

bool hides_parts(const Engine& engine, Value data) {
    return engine(tandem_engine_hides_some, data) != 0 || engine(tandem_engine_local_prototype_of, data) != undefined;
}

bool hides_from_a_glance(const Engine& engine, Value value) {
    const std::uint32_t kind = engine.kind_of(value);
    if (kind == engine_string) return engine(tandem_engine_length_of, value) > longest_glance;
    if (kind >= engine_typed_array) return span_of(engine, value).size > longest_glance;
    return kind == engine_object && hides_parts(engine, value);
}

}  // namespace

void Digest::add_message(TypeId type, std::string_view bytes) {
    at("'s type").hash.add(shapes_[type].type.name);
    ValueReader reader(shapes_, bytes, engine_);
    add_encoded(reader, type, at(""), 0, Width::compact);
}

Digest::Place& Digest::at(const std::string& path) {
    auto& [key, place] = *places_.try_emplace(path).first;
    place.path = key;
    return place;
}

Digest::Place& Digest::items_at(Place& place) {
    if (place.items == nullptr) place.items = place.path.ends_with("[]") ? &place : &at(std::string(place.path) + "[]");
    return *place.items;
}

// Null once there are too many. The key is a name or a string.
Digest::Place* Digest::key_at(Place& place, Value key) {
    constexpr std::size_t most_keys = 128;
    const bool is_name = has_tag(key, engine_tag_name);
    if (const auto known = is_name ? place.keys.find(key) : place.keys.end(); known != place.keys.end())
        return known->second;
    const std::string path = std::string(place.path) + "." +
                             (is_name ? name_of(engine_, static_cast<EngineName>(key)) : engine_.text_of(key));
    Place* const found = places_.contains(path) || keys_++ < most_keys ? &at(path) : nullptr;
    if (is_name) place.keys.emplace(key, found);
    return found;
}

const std::vector<Digest::Place*>& Digest::fields_at(Place& place, TypeId type) {
    const auto [known, is_new] = place.fields.try_emplace(type);
    if (!is_new) return known->second;
    for (const description::Part& field : shapes_[type].type.parts)
        known->second.push_back(&at(std::string(place.path) + "." + field.name));
    return known->second;
}

void Digest::add_encoded(ValueReader& reader, TypeId type, Place& place, std::size_t depth, Width width) {
    constexpr std::size_t most_fields_in_a_path = 6;  // A type may hold itself.
    const Shape& shape = shapes_[type];
    const std::vector<description::Part>& parts = shape.type.parts;
    detail::Input& in = reader.input();
    if (shape.type.kind == Kind::optional) {
        if (in.flag()) return add_encoded(reader, parts[0].type, place, depth, Width::compact);
        add_name("absent", place.hash);
    } else if (shape.type.kind == Kind::variant) {
        add_encoded(reader, parts.at(in.varint()).type, place, depth, Width::compact);
    } else if (shape.type.kind == Kind::structure) {
        if (parts.empty()) in.flag();
        const std::vector<Place*>* const fields = depth < most_fields_in_a_path ? &fields_at(place, type) : nullptr;
        for (std::size_t field = 0; field < parts.size(); ++field) {
            Place& its_place = fields == nullptr ? place : *(*fields)[field];
            add_encoded(reader, parts[field].type, its_place, depth + 1, Width::compact);
        }
    } else if (shape.type.kind == Kind::boolean) {
        add_bytes(in.flag() ? "true" : "false", place.hash);
    } else if (shape.type.kind == Kind::text) {
        add_text(in.take(in.count(1)), place.hash);
    } else if (shape.form == Form::typed_array) {
        const std::size_t size_of_item = shapes_[parts[0].type].type.size;
        add_bytes(in.take(in.count(size_of_item) * size_of_item), place.hash);
    } else if (!parts.empty()) {
        add_items(reader, shape, place, depth);
    } else {
        add_number(reader, type, width, place.hash);
    }
}

void Digest::add_number(ValueReader& reader, TypeId type, Width width, detail::ShapeHash& hash) const {
    const Shape& shape = shapes_[type];
    if (shape.form == Form::bigint) {
        const Value value = reader.read(type, width);
        add_surface(value, hash);
        return engine_.release(value);
    }
    const double number = reader.take_number(shape, width);
    // An enumerator counts by its name, since a deploy may give it another number.
    const auto is_it = [&](const auto& each) { return static_cast<double>(each.number) == number; };
    const auto named = std::ranges::find_if(shape.enumerators, is_it);
    named == shape.enumerators.end() ? add_double(number, hash) : add_name(named->name, hash);
}

void Digest::add_items(ValueReader& reader, const Shape& shape, Place& place, std::size_t depth) {
    const Kind kind = shape.type.kind;
    const Width width = kind == Kind::list || kind == Kind::set ? Width::full : Width::compact;
    const std::size_t count = kind == Kind::tuple ? 1 : reader.input().count(1);
    place.hash.add(count);
    if (count > 0) items_at(place);
    // Writing a plain item burns too little to cover its hash as well.
    constexpr std::size_t fuel_for_an_item = 2;
    if (shapes_[shape.type.parts.at(0).type].type.kind != Kind::structure) engine_.burn(count * fuel_for_an_item);
    for (std::size_t left = count; left > 0; --left) {
        for (const description::Part& part : shape.type.parts)
            add_encoded(reader, part.type, *place.items, depth, width);
    }
}

bool Digest::add_nearest_parts(Value root) {
    constexpr std::size_t most_parts = 64;
    bool is_partial = false;
    std::vector<std::pair<std::string, Value>> found{{"", root}};
    for (std::size_t next = 0; next < found.size(); ++next) {
        const auto [path, value] = found[next];
        // The compiler has a better hash of the function that a handler gives to ctx.state.
        if (next > 0 || engine_.kind_of(root) != engine_other) add_glance(value, at(path).hash);
        is_partial = is_partial || hides_from_a_glance(engine_, value);
        if (found.size() == most_parts) continue;
        const Value parts = engine_(tandem_engine_parts_of, value, 0, most_parts - found.size(), /*opens_image=*/1);
        const std::size_t count = engine_(tandem_engine_length_of, parts);
        for (std::size_t place = 0; place < count; place += 2)
            found.emplace_back(path + "." + engine_.text_of(engine_.item(parts, place)),
                               engine_.item(parts, place + 1));
        engine_.release(parts);
    }
    return is_partial || found.size() == most_parts;
}

std::vector<Value> Hashed::list() const {
    std::vector<Value> all(objects.size());
    for (const auto& [object, its] : objects) all[its.rank] = object;
    return all;
}

void Digest::add_all_parts(Value root, Hashed& hashed, std::vector<Value> touched) {
    std::deque<std::pair<Value, Place*>> unopened;
    std::set<Value> functions;  // Nothing tells when their variables change, so each digest opens them.
    const auto find = [&](Value value, Place& place) {
        const bool is_of_event = is_object(value) && static_cast<EngineAddress>(value) > program_.end_of_image;
        if (!is_of_event || engine_(tandem_engine_is_scratch, value) != 0) return;
        if (engine_.kind_of(value) == engine_other) {
            if (functions.insert(value).second) unopened.emplace_back(value, &place);
        } else if (const auto known = hashed.objects.find(value); known != hashed.objects.end()) {
            place.hash.add(known->second.mark);
        } else {
            const std::uint64_t mark = std::uint64_t{hashed.digests} << 32U | place.found++;
            const std::string* const path = &*hashed.paths.emplace(place.path).first;
            hashed.objects.emplace(engine_.keep(value),
                                   Hashed::Object{hashed.objects.size(), mark, path, Contents(engine_, value)});
            unopened.emplace_back(value, &place);
        }
    };
    const auto add = [&](Value value, Place& place) {
        if (engine_.kind_of(value) == engine_string && hides_from_a_glance(engine_, value)) {
            const auto [known, is_new] = hashed.long_texts.try_emplace(value);
            if (is_new) add_exactly(engine_.keep(value), known->second);
            return place.hash.add(known->second.value());
        }
        // The compiler's hash has the code of those methods that are called.
        const bool is_method = engine_.kind_of(value) == engine_other && is_object(value) &&
                               place.path.find(".__proto__.") != std::string_view::npos;
        if (!is_method) add_exactly(value, place.hash);
        find(value, place);
    };
    ++hashed.digests;
    std::erase_if(touched, [&](Value object) {
        const auto known = hashed.objects.find(object);
        return known == hashed.objects.end() || known->second.contents.is_still_that_of(engine_, object) ||
               catch_up(engine_, known->second.contents, object).is_idle;
    });
    std::ranges::sort(touched, {}, [&](Value object) { return hashed.objects.at(object).rank; });
    for (const Value object : touched) {
        Place& place = at(*hashed.objects.at(object).path);
        find(object, place);
        unopened.emplace_back(object, &place);
    }
    // The compiler has a better hash of the function that a handler gives to ctx.state.
    engine_.kind_of(root) == engine_other ? find(root, at("*")) : add(root, at("*"));
    for (; !unopened.empty(); unopened.pop_front()) {
        const auto [object, place] = unopened.front();
        const std::uint32_t kind = engine_.kind_of(object);
        if (kind != engine_other && (kind != engine_object || !hides_parts(engine_, object))) {
            add_parts(hashed.objects.at(object).contents, kind == engine_object, *place, add);
            continue;
        }
        const Value labelled = engine_(tandem_engine_all_parts_of, object);
        add_parts(Contents(engine_, labelled), /*has_keys=*/true, *place, add);
        engine_.release(labelled);
    }
}

void Digest::add_parts(const Contents& contents, bool has_keys, Place& place,
                       const std::function<void(Value, Place&)>& add) {
    constexpr std::size_t fuel_for_a_part = 4;
    constexpr std::size_t most_fields = 64;  // An object with more is a dictionary.
    const std::vector<Value>& parts = contents.parts;
    engine_.burn(fuel_for_a_part * parts.size());
    if (contents.kind >= engine_typed_array) return add_bytes(contents.bytes, place.hash);
    const bool has_fields = has_keys && parts.size() <= 2 * most_fields;
    ++place.opened;
    if (!has_fields) items_at(place).hash.add(parts.size());
    for (std::size_t next = 0; next < parts.size(); next += has_keys ? 2 : 1) {
        const Value part = parts[has_keys ? next + 1 : next];
        if (has_fields && part == undefined) continue;
        Place* const field = has_fields ? key_at(place, parts[next]) : nullptr;
        Place& its = field != nullptr ? *field : items_at(place);
        if (has_keys) its.hash.add(place.opened);  // Not all objects at one path need have the field.
        if (has_keys && field == nullptr) add_exactly(parts[next], its.hash);
        add(part, its);
    }
}

void Digest::add_item(Value value) {
    add_exactly(value, at("").hash);
}

// All of a value that is no object, or is a constant. Of any other data it adds only the kind.
void Digest::add_exactly(Value value, detail::ShapeHash& hash) const {
    if (has_tag(value, engine_tag_name)) return add_name(name_of(engine_, static_cast<EngineName>(value)), hash);
    if (is_object(value) && engine_(tandem_engine_is_scratch, value) != 0) return;
    const std::uint32_t kind = engine_.kind_of(value);
    if (value != hole && kind < engine_object) return add_surface(value, hash);
    hash.add(kind + program_.constants.hash_of(value));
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
    add_package(value, hash);
    if (engine_(tandem_engine_is_scratch, value) != 0) return;  // A replay skips the calls that filled it.
    const std::uint32_t kind = engine_.kind_of(value);
    if (kind == engine_string) {
        const Value head = engine_(tandem_engine_head_of, value, longest_glance);
        const bool has_stack = engine_.text_of(head).find(start_of_frame) != std::string::npos;
        if (!has_stack) hash.add(engine_(tandem_engine_length_of, value));
        add_surface(has_stack ? value : head, hash);
        engine_.release(head);
    } else if (kind >= engine_typed_array) {
        const std::string_view bytes = engine_.bytes_at(engine_(tandem_engine_bytes_of, value));
        hash.add(bytes.size());
        add_bytes(bytes.substr(0, longest_glance), hash);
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

void Digest::add_name(std::string_view name, detail::ShapeHash& hash) const {
    engine_.burn(name.size());
    hash.add(name);
}

void Digest::add_bytes(std::string_view bytes, detail::ShapeHash& hash) const {
    constexpr std::size_t word = sizeof(std::uint64_t);
    engine_.burn(bytes.size() / word);
    hash.add(bytes.size());
    for (std::size_t done = 0; done < bytes.size(); done += word) {
        std::uint64_t bits = 0;
        std::memcpy(&bits, bytes.data() + done, std::min(word, bytes.size() - done));
        hash.add(bits);
    }
}

void Digest::add_text(std::string_view text, detail::ShapeHash& hash) const {
    const auto [before, after] = around_stack(text);
    add_bytes(before, hash);
    if (!after.empty()) add_bytes(after, hash);
}

// All that a value is apart from its parts.
void Digest::add_surface(Value value, detail::ShapeHash& hash) const {
    const std::uint32_t kind = engine_.kind_of(value);
    if (kind == engine_number || kind == engine_date) {
        add_double(engine_.number_of(value), hash);
    } else if (kind == engine_string || kind == engine_bigint || value == undefined || value == null ||
               has_tag(value, engine_tag_bool)) {
        engine_.with_text(value, [&](std::string_view text) { add_text(text, hash); });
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
    for (const auto& [path, place] : places_) {
        for (const char letter : path) paths += letter == '\n' ? ' ' : letter;
        paths += '\n';
        const std::uint64_t folded = place.hash.value() ^ (place.hash.value() >> 28U);
        for (unsigned digit = 0; digit < digits_of_a_hash; ++digit)
            hashes += digits[(folded >> (bits_of_a_digit * digit)) % digits.size()];
    }
    const Value pair = engine_(tandem_engine_new_collection, engine_array);
    engine_(tandem_engine_add, pair, engine_.string(paths), undefined);
    engine_(tandem_engine_add, pair, engine_.string(hashes), undefined);
    return pair;
}

}  // namespace tandem::script
