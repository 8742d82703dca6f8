#include "script/description.hpp"

#include <array>
#include <charconv>
#include <set>

#include "module/schema/comparison.hpp"
#include "module/schema/numbered_members.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/skip_remark.hpp"
#include "module/schema/waits.hpp"
#include "module/slow_vetting.hpp"

namespace tandem::script {
namespace {

namespace remark = description::remark;
using Job = Conversion::Job;

const description::Enum* enum_of(const description::Module& module, TypeId type) {
    const auto found = std::ranges::find(module.enums, type, &description::Enum::type);
    return found == module.enums.end() ? nullptr : &*found;
}

// As detail::shape_of, but for units and enumerators. So Tandem's own messages get the fingerprints that the node uses.
std::uint64_t hash_shape(const description::Module& module, TypeId id, std::vector<TypeId>& enclosing) {
    detail::ShapeHash hash;
    if (std::ranges::count(enclosing, id) != 0) {
        for (const TypeId outer : enclosing) hash.add(outer == id ? 1 : 0);
        return hash.value();
    }
    const description::Type& type = module.types[id];
    hash.add(static_cast<std::uint64_t>(type.kind));
    hash.add(type.size);
    if (type.kind != Kind::structure && !type.name.empty()) hash.add(type.name);
    if (const description::Enum* const named = enum_of(module, id)) {
        std::map<std::int64_t, std::string_view> in_order;
        for (const auto& [name, number] : named->enumerators) in_order.emplace(number, name);
        for (const auto& [number, name] : in_order) {
            hash.add(name);
            hash.add(number);
        }
    }
    // Every cycle passes through a struct or a variant. Which other types are shared differs between the languages.
    const bool encloses = type.kind == Kind::structure || type.kind == Kind::variant;
    if (encloses) enclosing.push_back(id);
    for (const description::Part& part : type.parts) {
        hash.add(part.name);
        hash.add(hash_shape(module, part.type, enclosing));
    }
    if (encloses) enclosing.pop_back();
    return hash.value();
}

std::uint64_t hash_shape(const description::Module& module, TypeId id) {
    std::vector<TypeId> enclosing;
    return hash_shape(module, id, enclosing);
}

// Whether some bytes of this type are no value of it in TypeScript. A state's list may be too long for the engine.
bool is_restricted(const Shapes& shapes, TypeId id, bool is_state, std::set<TypeId>& seen) {
    if (!seen.insert(id).second) return false;
    const Shape& shape = shapes[id];
    const Kind kind = shape.type.kind;
    const bool is_wide = (kind == Kind::signed_integer || kind == Kind::unsigned_integer) && shape.type.size == 8;
    if (is_state && kind == Kind::list) return true;
    if (shape.form == Form::typed_array || shape.form == Form::bigint) return false;
    return is_wide || !shape.choices.empty() || kind == Kind::text || kind == Kind::set || kind == Kind::map ||
           std::ranges::any_of(shape.type.parts,
                               [&](const auto& part) { return is_restricted(shapes, part.type, is_state, seen); });
}

std::string in_decimal(double number) {
    std::array<char, 32> text{};
    return {text.data(), std::to_chars(text.begin(), text.end(), number).ptr};
}

class Addition {
public:
    Addition(Program& program, description::Module& module)
        : program_(program), plan_(program.plan), module_(module), native_messages_(module.messages) {
        if (!module.types.empty()) {
            remarks_ = std::move(module.types.back().parts);
            module.types.pop_back();
        }
        first_ = module.types.size();
    }

    std::vector<Conversion> run() {
        add_types();
        message(plan_.own.exited);
        note(schema::tells_number_choices_remark, plan_.own.exited);
        if (plan_.reads_caller) note(remark::reads_caller, plan_.own.exited);
        if (plan_.uses_signals) note(remark::ends_asks, plan_.own.exited);
        for (const TypeId type : plan_.emitted) message(type);
        for (const TypeId type : plan_.sendable) module_.sendable.push_back(message(type).fingerprint);
        for (const Class& each : program_.classes) add_process(each);
        for (const TablePlan& table : plan_.tables) add_table(table);
        for (const ServicePlan& service : plan_.services) add_service(service);
        for (std::uint32_t place = 0; place < plan_.message_hooks.size(); ++place) {
            const MessageHookPlan& hook = plan_.message_hooks[place];
            module_.message_hooks.push_back({first_ + hook.earlier, message(hook.later)});
            conversions_.push_back({Job::upgrade, place});
        }
        name_listed_messages_in_services();
        note_initial_values();
        module_.types.push_back({Kind::structure, 0, std::string(description::remarks_name), std::move(remarks_)});
        return std::move(conversions_);
    }

private:
    void add_types() {
        for (const Shape& shape : program_.shapes.list) {
            if (!shape.enumerators.empty()) {
                const auto id = static_cast<TypeId>(module_.types.size());
                module_.enums.push_back({id, shape.enum_name, shape.enumerators, false});
            }
            for (const std::string& text : shape.texts) note(remark::choice, module_.types.size() - first_, text);
            for (const double number : shape.numbers)
                note(remark::number_choice, module_.types.size() - first_, in_decimal(number));
            for (const description::Enumerator& member : shape.numbered_members)
                note(schema::numbered_member_remark, module_.types.size() - first_, encode_value(member));
            for (description::Part& part : module_.types.emplace_back(shape.type).parts) part.type += first_;
        }
    }

    void note(std::string_view what, TypeId type, std::string_view detail = {}) {
        remarks_.push_back({std::string(what), first_ + type, std::string(detail)});
    }

    void offer(Job job, TypeId type) {
        if (!offered_.emplace(job, type).second) return;
        note(job == Job::vet ? remark::vetted : remark::reloaded, type);
        conversions_.push_back({job, type});
    }

    bool offer_vetting(TypeId type, bool is_state = false) {
        std::set<TypeId> seen;
        const bool is_needed = is_restricted(program_.shapes, type, is_state, seen);
        if (is_needed) offer(Job::vet, type);
        return is_needed;
    }

    // C++ code could ask for a table by its fingerprint, and would take a State for its struct. So a table's has a
    // scope.
    description::Message fingerprinted(TypeId type, bool is_table) {
        const std::string& name = program_.shapes[type].type.name;
        detail::ShapeHash hash;
        if (is_table) hash.add("typescript");
        hash.add(name);
        hash.add(hash_shape(module_, first_ + type));
        const auto folded = static_cast<std::uint32_t>(hash.value() ^ (hash.value() >> 32U));
        return {name, std::max(folded, 1U), first_ + type};
    }

    [[nodiscard]] bool is_accepted_in_cpp(const description::Message& native) const {
        return std::ranges::any_of(module_.processes, [&](const description::Process& process) {
            return std::ranges::count(process.accepts, native.type, &description::Message::type) != 0;
        });
    }

    description::Message message(TypeId type, bool is_table = false) {
        if (const std::uint32_t known = program_.fingerprints[type]; known != 0)
            return {program_.shapes[type].type.name, known, first_ + type};
        description::Message added = fingerprinted(type, is_table);
        const auto native = std::ranges::find(native_messages_, added.name, &description::Message::name);
        if (native == native_messages_.end()) {
            module_.messages.push_back(added);
        } else if (is_table) {
            throw std::runtime_error(added.name + " is a table in TypeScript, so C++ cannot use it");
        } else if (hash_shape(module_, native->type) != hash_shape(module_, added.type)) {
            throw std::runtime_error(added.name +
                                     " differs between C++ and TypeScript. Give both the same fields, in " +
                                     "the same order and of matching types");
        } else {
            // An input is vetted as the one that is listed.
            added.fingerprint = native->fingerprint;
            if (!is_accepted_in_cpp(*native)) module_.messages[native - native_messages_.begin()] = added;
        }
        program_.fingerprints[type] = added.fingerprint;
        return added;
    }

    void count_uses(TypeId type, std::map<TypeId, int>& uses) const {
        if (++uses[type] > 1) return;
        for (const description::Part& part : program_.shapes[type].type.parts) count_uses(part.type, uses);
    }

    // A deploy gives an added field the value that the class's constructor gave it. That goes for a field's own fields
    // too, unless their struct is also used elsewhere.
    void note_initial_values() {
        std::map<TypeId, int> uses;
        for (const Class& each : program_.classes) count_uses(each.initial.type, uses);
        for (TypeId type = 0; type < program_.fingerprints.size(); ++type) {
            if (program_.fingerprints[type] != 0) count_uses(type, uses);
        }
        for (const Class& each : program_.classes)
            note_values(each.initial.type, each.initial.field_count(program_.shapes), each.initial.fields, uses);
    }

    void note_values(TypeId type, std::size_t fields, std::string_view bytes, const std::map<TypeId, int>& uses) {
        ValueReader reader(program_.shapes, bytes, ValueReader::Purpose::skipping);
        for (std::size_t place = 0; place < fields; ++place) {
            const TypeId field = program_.shapes[type].type.parts[place].type;
            const char* const start = reader.input().position();
            reader.read(field);
            std::string value(start, reader.input().position());
            note_values_within(field, value, uses);
            if (value.find_first_not_of('\0') == std::string::npos) value.clear();
            module_.types[first_ + type].parts[place].initial = std::move(value);
        }
    }

    void note_values_within(TypeId id, std::string_view bytes, const std::map<TypeId, int>& uses) {
        const description::Type& type = program_.shapes[id].type;
        if (uses.at(id) != 1) return;
        if (type.kind == Kind::structure) note_values(id, type.parts.size(), bytes, uses);
        if (type.kind == Kind::optional && bytes.size() > 1)
            note_values_within(type.parts[0].type, bytes.substr(1), uses);
    }

    void note_shared_initial_values(State initial) {
        Store* const notes = program_.notes_of(initial);
        if (notes == nullptr) return;
        for (const auto& [path, noted] : NoteStore(*notes).find(NoteStore::plain_fields)) {
            if (!noted.ids.empty() || std::ranges::any_of(noted.extras, &Extra::is_constant))
                note(schema::starts_shared_remark, initial.type, path);
        }
    }

    void add_process(const Class& its_class) {
        const ProcessPlan& plan = *its_class.plan;
        note_shared_initial_values(its_class.initial);
        description::Process process{plan.name, first_ + plan.state, {}, {}, plan.keep_output_seconds};
        process.keep_output_records = plan.keep_output_records.value_or(0);
        if (plan.keep_output_records) note(remark::counts_records, plan.state, plan.name);
        description::Rules rules;
        const auto accept = [&](TypeId type) {
            process.accepts.push_back(message(type));
            offer(Job::reload, type);
            offer_vetting(type);
        };
        std::set<TypeId> handled;
        for (const Method& handler : plan.handlers) {
            if (handled.insert(handler.takes).second) accept(handler.takes);
        }
        for (const TypeId type : plan.receives) {
            if (!handled.insert(type).second) continue;
            accept(type);
            note(schema::only_received_remark, type, plan.name);
        }
        for (const TypeId type : plan.parts_of_asks) {
            if (handled.contains(type)) continue;
            accept(type);
            rules.internal.push_back(message(type).fingerprint);
            if (type != plan_.own.awaited && type != plan_.own.undelivered) note(remark::only_in_asks, type, plan.name);
        }
        if (program_.has_flows(its_class.initial)) {
            rules.purposes.push_back(message(plan_.own.awaited).fingerprint);
            note(remark::refusal_ends_ask, plan_.own.awaited, plan.name);
            note(schema::hears_of_skips_remark, plan_.own.awaited, plan.name);
            note(schema::takes_cancellations_remark, plan_.own.awaited, plan.name);
            note(schema::tells_only_received_remark, plan_.own.awaited, plan.name);
        }
        for (const TypeId type : plan.internal) rules.internal.push_back(message(type).fingerprint);
        for (const TypeId type : plan.starts_on) rules.starts_on.push_back(message(type).fingerprint);
        for (const Method& hook : plan.hooks) process.upgrades_from.push_back(first_ + hook.takes);
        note(offer_vetting(plan.state, /*is_state=*/true) ? remark::always_vetted : remark::always_loads, plan.state,
             program_.has_flows(its_class.initial) ? slow_vetting : "");
        module_.processes.push_back(std::move(process));
        module_.rules.push_back(std::move(rules));
    }

    void add_service(const ServicePlan& service) {
        message(service.request);
        if (service.is_harmless_to_repeat) note(remark::harmless_to_repeat, service.request, service.name);
        const auto is_about = [&](const description::Part& part, std::string_view what, TypeId type) {
            return part.name == what && part.initial == service.name && part.type < first_ &&
                   name_of_message(part.type) == name_of_message(first_ + type);
        };
        const auto is_it = [&](const description::Part& request, const description::Part& reply) {
            return is_about(request, remark::service_request, service.request) &&
                   is_about(reply, remark::service_reply, service.reply);
        };
        if (std::ranges::adjacent_find(remarks_, is_it) != remarks_.end()) return;  // C++ declares it too.
        note(remark::service_request, service.request, service.name);
        note(remark::service_reply, service.reply, service.name);
    }

    [[nodiscard]] const std::string& name_of_message(TypeId type) const {
        const auto native = std::ranges::find(native_messages_, type, &description::Message::type);
        return native == native_messages_.end() ? module_.types[type].name : native->name;
    }

    // A message of both languages has two types, and the node looks for the one that the module lists.
    void name_listed_messages_in_services() {
        for (description::Part& part : remarks_) {
            if (part.name != remark::service_request && part.name != remark::service_reply &&
                part.name != remark::harmless_to_repeat)
                continue;
            const auto listed =
                std::ranges::find(module_.messages, name_of_message(part.type), &description::Message::name);
            if (listed != module_.messages.end()) part.type = listed->type;
        }
    }

    void add_table(const TablePlan& table) {
        module_.tables.push_back({table.name, message(table.value, /*is_table=*/true)});
        if (offer_vetting(table.value)) note(remark::always_vetted, table.value);
    }

    Program& program_;
    const Plan& plan_;
    description::Module& module_;
    const std::vector<description::Message> native_messages_;
    TypeId first_ = 0;  // Where the program's types begin among the module's.
    std::vector<description::Part> remarks_;
    std::set<std::pair<Job, TypeId>> offered_;
    std::vector<Conversion> conversions_;
};

}  // namespace

std::vector<Conversion> add_to_description(Program& program, description::Module& module) {
    return Addition(program, module).run();
}

}  // namespace tandem::script
