// Counts the entries of maps and sets, to find those that loading has merged.
#include <map>
#include <set>

#include "module/schema/conversions.hpp"

namespace tandem::schema {
namespace {

bool has_keys(const Type& type) {
    return type.kind == Kind::map || type.kind == Kind::set;
}

// The innermost struct around a value, and the field of it that holds the value.
using Field = std::pair<const Type*, const description::Part*>;

class Counter {
public:
    Counter(const Schema& schema, ByteView value, Path& path) : schema_(schema), in_(value), path_(path) {}

    std::map<Field, std::size_t> count(TypeId id) {
        value(id, Width::compact, {});
        return std::move(entries_);
    }

private:
    void value(TypeId id, Width width, const Field& field) {
        const Type& type = schema_.type(id);
        if (type.parts.empty() ||
            (is_sequence(type) && !has_keys(type) && is_number(schema_.type(type.parts[0].type)))) {
            skip_value(schema_, id, width, in_, path_);
        } else if (type.kind == Kind::optional) {
            if (in_.flag()) value(type.parts[0].type, Width::compact, field);
        } else if (type.kind == Kind::variant) {
            enter(read_alternative(in_, type), Width::compact, field);
        } else if (type.kind == Kind::structure) {
            for (const auto& part : type.parts) enter(part, Width::compact, {&type, &part});
        } else {
            items(type, field);
        }
    }

    void items(const Type& type, const Field& field) {
        const std::size_t count = type.kind == Kind::tuple ? 1 : read_count(in_, type);
        if (has_keys(type)) entries_[field] += count;
        for (std::size_t place = 0; place < count; ++place) {
            for (const auto& part : type.parts) enter(part, is_sequence(type) ? Width::full : Width::compact, field);
        }
    }

    void enter(const description::Part& part, Width width, const Field& field) {
        path_.enter(part.name);
        value(part.type, width, field);
        path_.leave();
    }

    const Schema& schema_;
    Input in_;
    Path& path_;
    std::map<Field, std::size_t> entries_;
};

}  // namespace

bool holds_map_or_set(const Schema& schema, TypeId type) {
    std::set<TypeId> seen{type};
    for (std::vector<TypeId> waiting{type}; !waiting.empty();) {
        const Type& next = schema.type(waiting.back());
        waiting.pop_back();
        if (has_keys(next)) return true;
        for (const auto& part : next.parts) {
            if (seen.insert(part.type).second) waiting.push_back(part.type);
        }
    }
    return false;
}

Problem check_entries_kept(const Schema& schema, TypeId type, ByteView given, ByteView kept, const Conversion& rules) {
    if (given == kept) return std::nullopt;
    Path path(Origin::module);
    Buffer nothing;
    return attempt(schema.type(type).name, path, nothing, [&] {
        auto after = Counter(schema, kept, path).count(type);
        for (const auto& [field, before] : Counter(schema, given, path).count(type)) {
            if (after[field] >= before || is_dropped(rules.drops, *field.first, field.second->name)) continue;
            if (rules.origin == Origin::client) {
                throw BadValue(
                    fmt::format("{}.{} would lose {} of its {} entries, since the module takes their keys for equal",
                                field.first->name, field.second->name, before - after[field], before));
            }
            throw BadValue(fmt::format(
                "{0}.{1} would lose {2} of its {3} entries, since their keys have become equal. Merge them in an "
                "upgrade_from<>() hook, or allow the loss with --drop {0}.{1}",
                field.first->name, field.second->name, before - after[field], before));
        }
    });
}

}  // namespace tandem::schema
