// What a waiting handler's journal keeps of the values that it gave to a call: a hash for each field. A later version
// of the handler is compared with it in the fields that both have, so a type may gain and lose fields meanwhile.
// A journal outlasts deploys, so neither the paths nor the hashes may ever change.
#pragma once

#include <map>
#include <tandem/kinds.hpp>

#include "script/program.hpp"

namespace tandem::script {

class Digest {
public:
    Digest(const Program& program, const Engine& engine)
        : program_(program), shapes_(program.shapes), engine_(engine) {}

    // All of an encoded message. The items of a collection share their paths, as in ".lines[].cents".
    // It burns fuel only for the parts that take long to hash, beside what it took to write them.
    void add_message(TypeId type, std::string_view bytes);
    // A value with no type, such as a function with the variables that it uses. It looks at only the nearest parts.
    void add_nearest_parts(Value root);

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
    };

    Place& at(const std::string& path);
    const std::vector<Place*>& fields_at(Place& place, TypeId type);
    void add_encoded(ValueReader& reader, TypeId type, Place& place, std::size_t depth, Width width);
    void add_items(ValueReader& reader, const Shape& shape, Place& place, std::size_t depth);
    void add_number(ValueReader& reader, TypeId type, Width width, detail::ShapeHash& hash) const;
    // Of a long string or typed array it takes the length and the beginning, since a handler may use one in every call.
    void add_glance(Value value, detail::ShapeHash& hash) const;
    void add_surface(Value value, detail::ShapeHash& hash) const;
    void add_package(Value value, detail::ShapeHash& hash) const;
    void add_name(std::string_view name, detail::ShapeHash& hash) const;
    void add_text(std::string_view text, detail::ShapeHash& hash) const;
    void add_bytes(std::string_view bytes, detail::ShapeHash& hash) const;

    const Program& program_;
    const Shapes& shapes_;
    const Engine& engine_;
    std::map<std::string, Place> places_;  // By path.
};

}  // namespace tandem::script
