#include "tools/scaffold/client_types.hpp"

#include <fmt/format.h>

#include <functional>
#include <map>
#include <set>

#include "module/schema/calendar.hpp"
#include "module/schema/json.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/walk.hpp"

namespace tandem {
namespace {

using schema::Kind;
using schema::TypeId;

std::string as_literal(std::string_view text) {
    Buffer literal;
    schema::append_json_string(text, literal);
    return std::string(literal.view());
}

bool is_word_letter(unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_';
}

std::string as_property(std::string_view name) {
    const bool is_word = !name.empty() && std::ranges::all_of(name, is_word_letter) && std::isdigit(name[0]) == 0;
    return is_word ? std::string(name) : as_literal(name);
}

class ClientTypes {
public:
    explicit ClientTypes(const schema::Schema& schema) : schema_(schema) {}

    std::vector<std::string> write() {
        std::vector<std::string> lines{"// Written by `tandem schema --typescript`.",
                                       "export type Int64 = number | bigint;", "", "export interface Processes {"};
        for (const schema::Process& process : schema_.processes()) {
            std::vector<schema::Message> inputs = process.accepts;
            std::erase_if(inputs, [&](const auto& each) { return check_not_internal(schema_, process, each); });
            lines.push_back(fmt::format("    {}: {{ state: {}; inputs: {}; outputs: Messages }};",
                                        as_property(process.name), spell(process.state), by_name(inputs)));
        }
        lines.insert(lines.end(), {"}", "", "/** Whatever a process may emit or reply. */"});
        lines.push_back(fmt::format("export type Messages = {};", by_name(schema_.messages())));
        for (std::size_t done = 0; done < structs_.size(); ++done) {  // Spelling a field may add a struct.
            const TypeId id = structs_[done];
            lines.insert(lines.end(), {"", fmt::format("export interface {} {{", names_[id])});
            for (const description::Part& field : schema_.type(id).parts) {
                if (schema::is_notes(schema_, field)) continue;
                const bool is_optional = schema_.type(field.type).kind == Kind::optional;
                lines.push_back(
                    fmt::format("    {}{}: {};", as_property(field.name), is_optional ? "?" : "", spell(field.type)));
            }
            lines.emplace_back("}");
        }
        return lines;
    }

private:
    // Several messages may have one name, in different namespaces of C++.
    std::string by_name(const std::vector<schema::Message>& messages) {
        std::map<std::string, std::set<std::string>> types;
        for (const schema::Message& message : messages) types[message.name].insert(spell(message.type));
        std::vector<std::string> members;
        members.reserve(types.size());
        for (const auto& [name, each] : types)
            members.push_back(fmt::format("{}: {}", as_property(name), fmt::join(each, " | ")));
        return members.empty() ? "object" : fmt::format("{{ {} }}", fmt::join(members, "; "));
    }

    std::string name_struct(TypeId id) {
        if (const auto known = names_.find(id); known != names_.end()) return known->second;
        std::string name = schema_.type(id).name;
        std::ranges::replace_if(name, std::not_fn(is_word_letter), '_');
        if (name.empty() || std::isupper(name[0]) == 0) name.insert(0, "Struct_");  // It might be a reserved word.
        while (!taken_.insert(name).second) name += '_';
        structs_.push_back(id);
        return names_[id] = name;
    }

    [[nodiscard]] std::string spell_integer(TypeId id) const {
        if (schema::is_date(schema_.type(id))) return "string";
        std::string spelt = schema_.type(id).size == sizeof(std::int64_t) ? "Int64" : "number";
        if (const schema::Enum* const named = schema_.enum_of(id)) {
            for (const auto& enumerator : named->enumerators) spelt += " | " + as_literal(enumerator.name);
        }
        return spelt;
    }

    [[nodiscard]] std::string spell_text(TypeId id) const {
        std::vector<std::string> choices;
        for (const auto& [what, on, detail] : schema_.remarks()) {
            if (on == id && what == description::remark::choice) choices.push_back(as_literal(detail));
        }
        return choices.empty() ? "string" : fmt::format("{}", fmt::join(choices, " | "));
    }

    std::string spell(TypeId id) {
        const schema::Type& type = schema_.type(id);
        if (schema::is_integer(type)) return spell_integer(id);
        if (type.kind == Kind::boolean) return "boolean";
        if (type.kind == Kind::floating) return "number";
        if (type.kind == Kind::text) return spell_text(id);
        if (type.kind == Kind::structure) return name_struct(id);
        // A union may hold itself with no struct between, and has no name to refer to itself by.
        if (!open_.insert(id).second) return "unknown";
        std::vector<std::string> parts;
        for (const description::Part& part : type.parts) {
            const std::string spelt = spell(part.type);
            parts.push_back(type.kind == Kind::variant ? fmt::format("{{ {}: {} }}", as_property(part.name), spelt)
                                                       : spelt);
        }
        open_.erase(id);
        if (type.kind == Kind::variant) return fmt::format("{}", fmt::join(parts, " | "));
        if (type.kind == Kind::optional) return parts[0] + " | null";
        if (type.kind == Kind::tuple) return fmt::format("[{}]", fmt::join(parts, ", "));
        if (type.kind != Kind::map)
            return parts[0].find('|') == std::string::npos ? parts[0] + "[]" : "(" + parts[0] + ")[]";
        return schema::is_json_object(schema_, type) ? fmt::format("{{ [key: string]: {} }}", parts[1])
                                                     : fmt::format("[{}][]", fmt::join(parts, ", "));
    }

    const schema::Schema& schema_;
    std::map<TypeId, std::string> names_;
    std::set<std::string> taken_{"Int64", "Processes", "Messages"};
    std::vector<TypeId> structs_;
    std::set<TypeId> open_;
};

}  // namespace

std::vector<std::string> client_types(const schema::Schema& schema) {
    return ClientTypes(schema).write();
}

}  // namespace tandem
