#include "module/schema/numbered_members.hpp"

#include <set>
#include <tandem/encoding.hpp>

#include "module/schema/conversions.hpp"

namespace tandem::schema {
namespace {

using description::Enumerator;
using Members = std::vector<Enumerator>;

Members remarked_members(const Schema& schema, TypeId type) {
    Members members;
    for (const auto& [what, on, detail] : schema.remarks()) {
        Enumerator member;
        if (on == type && what == numbered_member_remark && decode_value(detail, member)) members.push_back(member);
    }
    return members;
}

void add_members(const Enum& named, Members& members) {
    for (const auto& [name, number] : named.enumerators) members.push_back({named.name + "." + name, number});
}

// A module of 0.6.0 has no such remarks, but describes an enum if any field has it as its type.
Members members_of_namesakes(const Schema& schema, const Members& others) {
    Members members;
    for (const Enum& named : schema.enums()) {
        const auto is_its = [&](const Enumerator& other) { return other.name.starts_with(named.name + "."); };
        if (std::ranges::any_of(others, is_its)) add_members(named, members);
    }
    return members;
}

// A hook names the earlier enum otherwise, so the enum's own name does not count.
bool have_one_name(const Enumerator& one, const Enumerator& other) {
    return one.name.substr(one.name.find('.') + 1) == other.name.substr(other.name.find('.') + 1);
}

Problem find_moved_member(const Members& earlier, const Members& later) {
    for (const Enumerator& member : earlier) {
        const auto is_named_so = [&](const Enumerator& other) { return have_one_name(member, other); };
        const auto has_number = [&](const Enumerator& other) { return other.number == member.number; };
        if (std::ranges::any_of(later, [&](const auto& other) { return is_named_so(other) && has_number(other); }))
            continue;
        if (const auto moved = std::ranges::find_if(later, is_named_so); moved != later.end())
            return fmt::format("{} by its number, which was {} and is now {}", member.name, member.number,
                               moved->number);
        if (const auto heir = std::ranges::find_if(later, has_number); heir != later.end())
            return fmt::format("{} by its number, {}, which is now {}", member.name, member.number, heir->name);
    }
    return std::nullopt;
}

bool is_numeral(std::string_view name) {
    return name.find_first_not_of("-0123456789") == std::string_view::npos;
}

// All that a module of 0.6.0 shows of an enum that only keys a Record is how many members it had.
bool has_other_keys(const Type& from, const Type& to) {
    const auto numbers_in = [](const Type& type) {
        std::set<std::string_view> keys;
        for (const description::Part& field : type.parts) {
            if (is_numeral(field.name)) keys.insert(field.name);
        }
        return keys;
    };
    return from.kind == Kind::structure && !numbers_in(from).empty() && numbers_in(from) != numbers_in(to);
}

class MemberCheck {
public:
    MemberCheck(const Schema& from, const Schema& to, Drops drops) : from_(from), to_(to), drops_(drops) {}

    void compare(TypeId from_id, TypeId to_id) { compare(from_id, to_id, from_.type(from_id).name); }

    Problem problem;

private:
    void compare(TypeId from_id, TypeId to_id, const std::string& path) {
        if (problem || !visited_.emplace(from_id, to_id).second) return;
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (to.kind == Kind::optional && from.kind != Kind::optional) return compare(from_id, to.parts[0].type, path);
        compare_members(from_id, to_id, path);
        if (from.kind == Kind::variant && to.kind == Kind::variant) compare_tags(from, to, path);
        for (std::size_t place = 0; place < from.parts.size(); ++place) {
            const description::Part& part = from.parts[place];
            if (part.name.empty()) {
                if (place < to.parts.size()) compare(part.type, to.parts[place].type, path);
            } else if (const auto* later = find_field(to, part.name); later && !is_dropped(drops_, from, part.name)) {
                compare(part.type, later->type, path + "." + part.name);
            }
        }
    }

    // A name such as "true" or "1" means nothing without its tag's. Only the tag's value is the default of its field.
    void compare_tags(const Type& from, const Type& to, const std::string& path) {
        for (const description::Part& alternative : from.parts) {
            const description::Part* const later = find_field(to, alternative.name);
            if (later == nullptr || (alternative.name != "true" && !is_numeral(alternative.name))) continue;
            const Type& earlier = from_.type(alternative.type);
            for (const description::Part& field : earlier.parts) {
                if (field.initial.empty() || from_.type(field.type).kind >= Kind::text ||
                    find_field(to_.type(later->type), field.name) != nullptr || is_dropped(drops_, earlier, field.name))
                    continue;
                problem = fmt::format(
                    "{} loses its tag {}, so its values could change their meaning. Move them to a new field in a hook",
                    path, field.name);
            }
        }
    }

    void compare_members(TypeId from_id, TypeId to_id, const std::string& path) {
        Members earlier = remarked_members(from_, from_id);
        Members later = remarked_members(to_, to_id);
        if (earlier.empty() && later.empty()) return;
        if (const Enum* const named = from_.enum_of(from_id)) add_members(*named, earlier);
        if (const Enum* const named = to_.enum_of(to_id)) add_members(*named, later);
        if (earlier.empty()) earlier = members_of_namesakes(from_, later);
        if (const Problem moved = find_moved_member(earlier, later)) {
            problem = fmt::format("{} holds {}. Keep the members' numbers, or move the values to a new field in a hook",
                                  path, *moved);
        } else if (earlier.empty() && has_other_keys(from_.type(from_id), to_.type(to_id))) {
            problem = fmt::format(
                "the keys of {} change, and the running module does not say which members its keys stand for. Rebuild "
                "and deploy it with the enum unchanged first",
                path);
        }
    }

    const Schema& from_;
    const Schema& to_;
    Drops drops_;
    std::set<std::pair<TypeId, TypeId>> visited_;
};

}  // namespace

Problem check_numbered_members(const Schema& running, const Schema& next, Drops drops) {
    MemberCheck check(running, next, drops);
    for (const Process& earlier : running.processes()) {
        const Process* const later = next.find_process(earlier.name);
        if (later == nullptr) continue;
        const auto hook = find_upgrade_hook(running, earlier.state, next, *later);
        check.compare(earlier.state, hook ? later->upgrades_from[*hook] : later->state);
        for (const Message& sent : earlier.accepts) {
            const Message* const accepted = find_accepted(*later, sent.name);
            if (const auto its_hook = find_message_hook(running, sent, next, *later)) {
                check.compare(sent.type, next.message_hooks()[*its_hook].earlier);
            } else if (accepted != nullptr) {
                check.compare(sent.type, accepted->type);
            }
        }
    }
    // Records are kept in outputs and consumers, and converted as they are read.
    for (const Message& earlier : running.messages()) {
        const auto accepts_it = [&](const Process& process) {
            return find_accepted(process, earlier.fingerprint) != nullptr;
        };
        const auto later = std::ranges::find(next.messages(), earlier.name, &Message::name);
        if (later != next.messages().end() && std::ranges::none_of(running.processes(), accepts_it))
            check.compare(earlier.type, later->type);
    }
    for (const Table& earlier : running.tables()) {
        if (const Table* const later = next.find_table(earlier.name))
            check.compare(earlier.value.type, later->value.type);
    }
    return check.problem;
}

}  // namespace tandem::schema
