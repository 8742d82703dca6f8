// Shows the deployed module's types, for people and for tools that write clients.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "gateway/dispatch/deployer.hpp"
#include "gateway/http/routes.hpp"
#include "module/schema/calendar.hpp"
#include "module/schema/shared_objects.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;
using schema::Kind;

// Spells types as in C++, and gathers the fields of each struct that it meets.
class TypeSpeller {
public:
    explicit TypeSpeller(const schema::Schema& schema) : schema_(schema) {}

    json::object take_structs() { return std::move(structs_); }
    json::object take_enums() { return std::move(enums_); }
    json::object take_enum_fields() { return std::move(enum_fields_); }

    // Released programs read `structs`, where an enum is its integer.
    enum class Enums : std::uint8_t { as_integers, by_name };

    std::string spell(schema::TypeId id, Enums enums = Enums::as_integers) {
        const schema::Type& type = schema_.type(id);
        const auto part = [&](std::size_t place) { return spell(type.parts.at(place).type, enums); };
        if (const schema::Enum* const named = schema_.enum_of(id)) {
            note_enum(*named);
            if (enums == Enums::by_name) return named->name;
        }
        switch (type.kind) {
            case Kind::boolean:
                return "bool";
            case Kind::signed_integer:
                return spell_number("int", type);
            case Kind::unsigned_integer:
                return spell_number("uint", type);
            case Kind::floating:
                return spell_number("float", type);
            case Kind::text:
                return "string";
            case Kind::array:
                return fmt::format("array<{}, {}>", part(0), type.size);
            case Kind::list:
                return fmt::format("list<{}>", part(0));
            case Kind::set:
                return fmt::format("set<{}>", part(0));
            case Kind::map:
                return fmt::format("map<{}, {}>", part(0), part(1));
            case Kind::optional:
                return fmt::format("optional<{}>", part(0));
            case Kind::tuple:
                return spell_parts(type.parts.size() == 2 ? "pair" : "tuple", type, enums);
            case Kind::variant:
                return spell_parts("variant", type, enums);
            case Kind::structure:
                break;
        }
        note_struct(type);
        return type.name;
    }

private:
    // An alternative's name is given where it is not its type's.
    std::string spell_parts(std::string_view kind, const schema::Type& type, Enums enums) {
        std::vector<std::string> parts;
        for (const auto& part : type.parts) {
            const std::string spelt = spell(part.type, enums);
            parts.push_back(part.name.empty() || part.name == spelt ? spelt : part.name + ": " + spelt);
        }
        return fmt::format("{}<{}>", kind, fmt::join(parts, ", "));
    }

    static std::string spell_number(std::string_view kind, const schema::Type& type) {
        if (schema::is_calendar(type)) return type.name;
        return fmt::format("{}{}{}", kind, 8 * type.size, type.name.empty() ? "" : " (" + type.name + ")");
    }

    void note_enum(const schema::Enum& named) {
        json::object& enumerators = enums_[named.name].emplace_object();
        for (const auto& [name, number] : named.enumerators) enumerators[name] = number;
    }

    void note_struct(const schema::Type& type) {
        if (!structs_.emplace(type.name, nullptr).second) return;  // It may hold itself.
        json::object fields;
        json::object with_enums;
        for (const auto& part : type.parts) {
            if (schema::is_notes(schema_, part)) continue;
            const std::string plain = spell(part.type);
            fields[part.name] = plain;
            if (const std::string named = spell(part.type, Enums::by_name); named != plain)
                with_enums[part.name] = named;
        }
        if (!with_enums.empty()) enum_fields_[type.name] = std::move(with_enums);
        structs_[type.name] = std::move(fields);
    }

    const schema::Schema& schema_;
    json::object structs_;
    json::object enums_;
    json::object enum_fields_;
};

// The running module's, unless the request names another module, or the fingerprint of a message of any.
const schema::Schema& schema_asked_for(const Exchange& exchange) {
    const Catalog& catalog = exchange.services.catalog;
    const std::optional<std::string> module = exchange.target.text("module");
    const std::optional<std::uint64_t> message = exchange.target.count("message");
    if (!module && !message) {
        if (catalog.current() == nullptr) throw Refusal(no_code_yet, Status::not_found);
        return *catalog.current();
    }
    if (!exchange.target.flag("encoded").value_or(false)) throw Refusal("module and message go with encoded=true");
    if (message > UINT32_MAX) throw Refusal("message: expected a fingerprint, which has 32 bits");
    const schema::Schema* const found =
        message ? catalog.schema_of(static_cast<std::uint32_t>(*message)) : catalog.find(hash_of_module(*module));
    if (found == nullptr) throw Refusal("this box does not have that module: ask another", Status::service_unavailable);
    return *found;
}

}  // namespace

void get_schema(Exchange& exchange) {
    const schema::Schema* const schema = &schema_asked_for(exchange);
    if (exchange.target.flag("encoded").value_or(false))
        return exchange.reply.send({.body = schema->encoded(), .content_type = "application/octet-stream"});
    TypeSpeller speller(*schema);
    json::object processes;
    for (const schema::Process& process : schema->processes()) {
        json::array accepts;
        for (const schema::Message& message : process.accepts) {
            if (!schema::check_not_internal(*schema, process, message)) accepts.emplace_back(message.name);
        }
        processes[process.name] =
            json::object{{"state", speller.spell(process.state)}, {"accepts", std::move(accepts)}};
    }
    json::object tables;
    for (const schema::Table& table : schema->tables()) tables[table.name] = table.value.name;
    json::object services;
    for (const schema::Service& service : schema->services()) {
        json::value& replies = services[service.name];
        (replies.is_null() ? replies.emplace_object() : replies.as_object())[service.request.name] = service.reply.name;
    }
    for (const schema::Message& message : schema->messages()) speller.spell(message.type);
    exchange.reply.json(json::serialize(json::object{{"module", exchange.services.map().modules.current},
                                                     {"processes", std::move(processes)},
                                                     {"tables", std::move(tables)},
                                                     {"services", std::move(services)},
                                                     {"structs", speller.take_structs()},
                                                     {"enums", speller.take_enums()},
                                                     {"enum_fields", speller.take_enum_fields()}}));
}

}  // namespace tandem::gateway
