#include "module/schema/conversions.hpp"

namespace tandem::schema {
namespace {

// An enum whose enumerators were not found passes for an integer beside a module that makes no remarks.
bool is_enum(const Schema& schema, TypeId id, const Schema& other) {
    return schema.enum_of(id) != nullptr || (other.has_remarks() && schema.is_unlisted_enum(id));
}

std::string describe_clock(std::string_view clock) {
    if (clock.empty()) return "a time in UTC";
    return clock == "local_t" ? "a local time" : fmt::format("a time of {}", clock);
}

}  // namespace

Problem explain_retyping(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id) {
    if (from.is_of_0_4() || to.is_of_0_4()) return std::nullopt;
    if (const bool was_enum = is_enum(from, from_id, to); was_enum != is_enum(to, to_id, from))
        return was_enum ? "was an enum and is now an integer" : "was an integer and is now an enum";
    if (!from.has_remarks() || !to.has_remarks() || from.clock_of(from_id) == to.clock_of(to_id)) return std::nullopt;
    return fmt::format("was {} and is now {}", describe_clock(from.clock_of(from_id)),
                       describe_clock(to.clock_of(to_id)));
}

}  // namespace tandem::schema
