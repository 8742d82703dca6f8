#include "tools/kafka/avro_values.hpp"

#include <fmt/format.h>

#include <set>

#include "module/schema/evolution.hpp"
#include "module/schema/shared_objects.hpp"
#include "tools/kafka/progress.hpp"

namespace tandem::kafka {
namespace {

// As a deploy's `drops` name them.
std::vector<std::string> list_notes(const schema::Schema& module, schema::TypeId root) {
    std::vector<std::string> notes;
    std::set<schema::TypeId> seen{root};
    for (std::vector waiting{root}; !waiting.empty();) {
        const schema::Type& type = module.type(waiting.back());
        waiting.pop_back();
        for (const description::Part& part : type.parts) {
            if (schema::is_notes(module, part)) notes.push_back(type.name + '.' + part.name);
            if (seen.insert(part.type).second) waiting.push_back(part.type);
        }
    }
    return notes;
}

}  // namespace

AvroValues::AvroValues(const OutOptions& options, PatientClient& client) : options_(options), client_(client) {
    avro::check_registry(options.registry, client);
    has_one_type_ = fetch_consumer(options, client).at("types").as_array().size() == 1;
}

AvroValues::Value AvroValues::encode(ByteView message, const std::string& running) {
    const std::uint32_t fingerprint = schema::fingerprint_in(message);
    std::map<std::uint32_t, Route>& routes = routes_[running];
    auto known = routes.find(fingerprint);
    if (known == routes.end()) known = routes.emplace(fingerprint, plan_route(fingerprint, running)).first;
    Route& route = known->second;
    const ByteView body = message.substr(schema::fingerprint_size);
    return route.running != nullptr && convert(route, body) ? write(*route.running, converted_.view())
                                                            : write(*route.own, body);
}

AvroValues::Form& AvroValues::form_of(const std::shared_ptr<const schema::Schema>& module,
                                      const schema::Message& message) {
    try {
        return forms_.try_emplace(&message, module, message).first->second;
    } catch (const avro::BadValue& error) {
        throw std::runtime_error(fmt::format("{:?} can have no schema in Avro: {}", message.name, error.what()));
    }
}

AvroValues::Route AvroValues::plan_route(std::uint32_t fingerprint, const std::string& running) {
    const auto module = running.empty() ? nullptr : fetch_module(client_, running);
    if (const schema::Message* const same = module ? module->find_message(fingerprint) : nullptr)
        return {&form_of(module, *same)};
    const auto emitter = fetch_module_with(client_, fingerprint);
    const schema::Message& emitted = *emitter->find_message(fingerprint);
    Route route{.own = &form_of(emitter, emitted), .notes = list_notes(*emitter, emitted.type)};
    if (module && std::ranges::count(module->messages(), emitted.name, &schema::Message::name) == 1)
        route.running = &form_of(module, *std::ranges::find(module->messages(), emitted.name, &schema::Message::name));
    return route;
}

bool AvroValues::convert(Route& route, ByteView body) {
    using Removed = schema::Conversion::Removed;
    const auto transcode = [&](Removed removed) {
        converted_.clear();
        return schema::transcode(*route.own->module, route.own->message.type, body, *route.running->module,
                                 route.running->message.type, converted_,
                                 {.removed = removed, .drops = route.notes, .refuses_retyping = true});
    };
    const schema::Problem loss = route.has_logged_loss ? std::nullopt : transcode(Removed::refused);
    if (!loss && !route.has_logged_loss) return true;
    if (transcode(Removed::dropped)) return false;
    if (!loss) return true;
    const std::string field = loss->substr(0, loss->find(':'));
    const std::string_view name = std::string_view(field).substr(field.rfind('.') + 1);
    if (!options_.drops_lost_fields) {
        throw std::runtime_error(
            fmt::format("a record has the field {}, which the running module's {} lacks. To write such records without "
                        "it, give --drop-lost-fields",
                        name, route.own->message.name));
    }
    log("The running module's {} has no field {}, so older records go without it.", route.own->message.name, name);
    route.has_logged_loss = true;
    return true;
}

std::uint32_t AvroValues::register_schema(const Form& form) {
    const std::string subject = options_.topic + '-' + (has_one_type_ ? "value" : form.message.name);
    try {
        return avro::register_schema(options_.registry, subject, form.encoder.schema(), client_);
    } catch (const avro::SchemaRefused& refusal) {
        try {
            return avro::register_schema(options_.registry, subject, form.encoder.schema_of_0_7_0(), client_);
        } catch (const avro::SchemaRefused&) {
            throw avro::SchemaRefused(refusal);
        }
    }
}

AvroValues::Value AvroValues::write(Form& form, ByteView body) {
    if (!form.schema_id) form.schema_id = register_schema(form);
    value_ = avro::frame_for(*form.schema_id);
    try {
        form.encoder.append(body, value_);
    } catch (const avro::BadValue& error) {
        throw std::runtime_error(fmt::format("cannot write a {:?} in Avro: {}", form.message.name, error.what()));
    }
    return {form.message.name, value_};
}

}  // namespace tandem::kafka
