// What a waiting handler's journal keeps of the values that it gave to a call: a hash for each field. A later version
// of the handler is compared with it in the fields that both have, so a type may gain and lose fields meanwhile.
// A journal outlasts deploys, so neither the paths nor the hashes may ever change.
#pragma once

#include <map>
#include <set>
#include <tandem/kinds.hpp>

#include "script/contents.hpp"
#include "script/program.hpp"

namespace tandem::script {

// What the digests of one event have covered, since a handler may use the same large data in every call.
struct Hashed {
    struct Object {
        std::size_t rank;    // Among all.
        std::uint64_t mark;  // It stands for the object wherever that is met again.
        const std::string* path;
        Contents contents;
    };

    [[nodiscard]] std::vector<Value> list() const;

    std::unordered_map<Value, Object> objects;
    std::set<std::string, std::less<>> paths;
    std::unordered_map<Value, detail::ShapeHash> long_texts;
    std::uint32_t digests = 0;
};

class Digest {
public:
    Digest(const Program& program, const Engine& engine)
        : program_(program), shapes_(program.shapes), engine_(engine) {}

    // All of an encoded message. The items of a collection share their paths, as in ".lines[].cents".
    // It burns fuel only for the parts that take long to hash, beside what it took to write them.
    void add_message(TypeId type, std::string_view bytes);
    // A value with no type, such as a function with the variables that it uses. It looks at only the nearest parts, and
    // returns whether that has left some out.
    bool add_nearest_parts(Value root);
    // All that such a value leads to, at paths that begin with "*". The items of a collection share their paths.
    // It passes over what has been hashed, and begins with those of them that are `touched` and have changed.
    void add_all_parts(Value root, Hashed& hashed, std::vector<Value> touched = {});
    // At the empty path. An object's parts do not count.
    void add_item(Value value);
    void add_item(std::string_view bytes) { add_bytes(bytes, at("").hash); }

    // As runtime/host.ts declares these.
    [[nodiscard]] Value to_value() const;
    [[nodiscard]] std::uint32_t hash_of_whole(Value root) const;

private:
    // What lies at one path. It remembers the ways on from there, so that no path is spelled for each item.
    struct Place {
        std::string_view path;
        detail::ShapeHash hash;
        Place* items = nullptr;
        std::map<TypeId, std::vector<Place*>> fields;  // For each struct, of which a union has several.
        std::unordered_map<Value, Place*> keys;        // For objects with no type.
        std::uint32_t found = 0;                       // Objects.
        std::uint32_t opened = 0;
    };

    Place& at(const std::string& path);
    const std::vector<Place*>& fields_at(Place& place, TypeId type);
    void add_encoded(ValueReader& reader, TypeId type, Place& place, std::size_t depth, Width width);
    void add_items(ValueReader& reader, const Shape& shape, Place& place, std::size_t depth);
    void add_number(ValueReader& reader, TypeId type, Width width, detail::ShapeHash& hash) const;
    // Of a long string or typed array it takes the length and the beginning, since a handler may use one in every call.
    void add_glance(Value value, detail::ShapeHash& hash) const;
    void add_surface(Value value, detail::ShapeHash& hash) const;
    void add_exactly(Value value, detail::ShapeHash& hash) const;
    void add_parts(const Contents& contents, bool has_keys, Place& place,
                   const std::function<void(Value, Place&)>& add);
    Place& items_at(Place& place);
    Place* key_at(Place& place, Value key);
    void add_package(Value value, detail::ShapeHash& hash) const;
    void add_name(std::string_view name, detail::ShapeHash& hash) const;
    void add_text(std::string_view text, detail::ShapeHash& hash) const;
    void add_bytes(std::string_view bytes, detail::ShapeHash& hash) const;

    const Program& program_;
    const Shapes& shapes_;
    const Engine& engine_;
    std::map<std::string, Place> places_;  // By path.
    std::size_t keys_ = 0;
};

}  // namespace tandem::script
