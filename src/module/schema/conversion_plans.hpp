// How each type of one module becomes its counterpart in another. That is worked out once for each pair of types, and
// not for each of the millions of values in a large state, whose whole shard waits meanwhile.
#pragma once

#include <array>
#include <map>
#include <memory_resource>

#include "module/schema/evolution.hpp"

namespace tandem::schema {

struct ConversionPlan {
    enum class Way : std::uint8_t {
        undecided,  // Two types that do not fit are no problem until there is a value.
        integer,
        checked_integer,  // It is renumbered or narrowed.
        floating,
        same_bytes,
        optional,
        unwrapped,
        variant,
        fields_in_order,
        fields_by_name,
        same_numbers,
        items,
    };
    // One for each of the later struct's fields, or else for each part of the earlier type.
    struct Part {
        ConversionPlan* plan = nullptr;  // Null unless both types have it.
        const description::Part* from = nullptr;
        const description::Part* to = nullptr;
        bool is_dropped = false;
    };
    enum class Fate : std::uint8_t { kept, dropped, removed };

    TypeId from_id;
    TypeId to_id;
    const Type& from;
    const Type& to;
    std::pmr::vector<Part> parts;
    std::pmr::vector<Fate> fates;  // Of the earlier struct's fields.
    Way way = Way::undecided;
    bool renumbers = false;
    bool never_fits = false;  // Deciding has failed.
};

class ConversionPlans {
public:
    ConversionPlans(const Schema& from, const Schema& to, const Conversion& rules)
        : from_(from), to_(to), rules_(rules) {}

    ConversionPlan& between(TypeId from, TypeId to);
    // Throws BadValue if the types do not fit.
    [[gnu::noinline]] void decide(ConversionPlan& plan);

private:
    ConversionPlan::Way way_of(ConversionPlan& plan);
    ConversionPlan::Way pair_fields(ConversionPlan& plan);
    void add_part(ConversionPlan& plan, const description::Part* from, const description::Part* to);
    [[nodiscard]] Problem retyping(const ConversionPlan& plan) const;
    [[nodiscard]] bool keeps_bytes(const ConversionPlan& number) const;

    const Schema& from_;
    const Schema& to_;
    const Conversion& rules_;
    std::array<std::byte, 4096> room_;  // So that a small message allocates nothing.
    std::pmr::monotonic_buffer_resource memory_{room_.data(), room_.size()};
    std::pmr::map<std::pair<TypeId, TypeId>, ConversionPlan> plans_{&memory_};
};

}  // namespace tandem::schema
