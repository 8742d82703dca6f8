#include "module/schema/conversion_plans.hpp"

#include "module/schema/conversions.hpp"
#include "module/schema/enums.hpp"

namespace tandem::schema {

ConversionPlan& ConversionPlans::between(TypeId from, TypeId to) {
    if (const auto known = plans_.find({from, to}); known != plans_.end()) return known->second;
    ConversionPlan plan{from,
                        to,
                        from_.type(from),
                        to_.type(to),
                        std::pmr::vector<ConversionPlan::Part>(&memory_),
                        std::pmr::vector<ConversionPlan::Fate>(&memory_)};
    plan.renumbers = have_other_enumerators(from_.enum_of(from), to_.enum_of(to));
    return plans_.try_emplace({from, to}, std::move(plan)).first->second;
}

void ConversionPlans::decide(ConversionPlan& plan) {
    plan.never_fits = true;
    plan.way = way_of(plan);
    plan.never_fits = false;
}

ConversionPlan::Way ConversionPlans::way_of(ConversionPlan& plan) {
    using Way = ConversionPlan::Way;
    const Type& from = plan.from;
    const Type& to = plan.to;
    const TypeId inner = from.kind == Kind::optional ? from.parts[0].type : plan.from_id;
    if (rules_.narrows && from.kind == Kind::optional && to.kind != Kind::optional) {
        plan.parts.push_back({&between(inner, plan.to_id)});
        return Way::unwrapped;
    }
    if (rules_.narrows && is_integer(from) && is_integer(to) && from.name == to.name) return Way::checked_integer;
    if (!converts(from, to)) throw BadValue(explain_change(from, to));
    if (const Problem change = retyping(plan)) throw BadValue(*change);
    if (to.kind == Kind::optional) {
        plan.parts.push_back({&between(inner, to.parts[0].type)});
        return Way::optional;
    }
    if (is_integer(to)) return plan.renumbers ? Way::checked_integer : Way::integer;
    if (to.kind == Kind::floating) return Way::floating;
    if (to.kind == Kind::boolean || to.kind == Kind::text) return Way::same_bytes;
    if (to.kind == Kind::structure) return pair_fields(plan);
    if (to.kind == Kind::variant) {
        for (const auto& held : from.parts) add_part(plan, &held, find_field(to, held.name));
        return Way::variant;
    }
    for (std::size_t part = 0; part < from.parts.size(); ++part) add_part(plan, &from.parts[part], &to.parts[part]);
    return is_sequence(from) && keeps_bytes(*plan.parts[0].plan) ? Way::same_numbers : Way::items;
}

ConversionPlan::Way ConversionPlans::pair_fields(ConversionPlan& plan) {
    using Fate = ConversionPlan::Fate;
    const Type& from = plan.from;
    std::size_t in_order = 0;
    plan.parts.reserve(plan.to.parts.size());
    for (const auto& field : plan.to.parts) {
        add_part(plan, find_field(from, field.name), &field);
        plan.parts.back().is_dropped = is_dropped(rules_.drops, from, field.name);
        if (in_order < from.parts.size() && plan.parts.back().from == &from.parts[in_order] &&
            !plan.parts.back().is_dropped)
            ++in_order;
    }
    // Of two problems one pass may find another first, which a replay must not.
    if (in_order == from.parts.size()) return ConversionPlan::Way::fields_in_order;
    for (const auto& field : from.parts) {
        const bool may_go =
            rules_.removed == Conversion::Removed::dropped || is_dropped(rules_.drops, from, field.name);
        plan.fates.push_back(find_field(plan.to, field.name) != nullptr ? Fate::kept
                             : may_go                                   ? Fate::dropped
                                                                        : Fate::removed);
    }
    return ConversionPlan::Way::fields_by_name;
}

void ConversionPlans::add_part(ConversionPlan& plan, const description::Part* from, const description::Part* to) {
    plan.parts.push_back({from == nullptr || to == nullptr ? nullptr : &between(from->type, to->type), from, to});
}

Problem ConversionPlans::retyping(const ConversionPlan& plan) const {
    if (!rules_.refuses_retyping || !is_number(plan.to)) return std::nullopt;
    return explain_retyping(from_, plan.from_id, to_, plan.to_id);
}

bool ConversionPlans::keeps_bytes(const ConversionPlan& number) const {
    return is_number(number.from) && is_number(number.to) && number.from.size == number.to.size &&
           converts(number.from, number.to) && !number.renumbers && !retyping(number);
}

}  // namespace tandem::schema
