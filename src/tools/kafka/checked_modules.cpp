#include "tools/kafka/checked_modules.hpp"

#include <fmt/format.h>

#include "module/schema/walk.hpp"

namespace tandem::kafka {
namespace {

constexpr std::size_t most_modules = 8;  // A box reads by two at most, and others may lag behind it.

// Null unless the process of --to takes it from clients.
const schema::Message* find_input(const schema::Schema& module, const InOptions& options, const std::string& name) {
    const schema::Process* const process = module.find_process(options.to.substr(0, options.to.find('/')));
    const schema::Message* const message = process == nullptr ? nullptr : schema::find_accepted(*process, name);
    return message == nullptr || schema::check_not_internal(module, *process, *message) ? nullptr : message;
}

schema::Problem check_options(const schema::Schema& module, const InOptions& options) {
    const std::string type = options.to.substr(0, options.to.find('/'));
    if (module.find_process(type) == nullptr) return fmt::format("--to: the module has no process type {:?}", type);
    const schema::Message* const message = find_input(module, options, options.message);
    if (message == nullptr) return fmt::format("--message: {} takes no {:?} from clients", type, options.message);
    if (!options.tombstone.empty() && find_input(module, options, options.tombstone) == nullptr)
        return fmt::format("--tombstone: {} takes no {:?} from clients", type, options.tombstone);
    if (options.time_field.empty()) return std::nullopt;
    if (schema::find_field(module.type(message->type), options.time_field) == nullptr)
        return fmt::format("--time-field: {} has no field {:?}", message->name, options.time_field);
    const avro::Shape time{.kind = "long", .logical_type = "timestamp-millis"};
    const avro::Shape timed{.kind = "record", .parts = {{options.time_field, &time}}};
    const schema::Problem problem = avro::check_meaning(timed, module, message->type);
    return problem ? "--time-field: " + *problem : problem;
}

}  // namespace

void check_destination(const InOptions& options, PatientClient& client) {
    if (const schema::Problem problem = check_options(*fetch_module(client), options))
        throw std::runtime_error(*problem);
    if (!options.registry.url.empty()) avro::check_registry(options.registry, client);
}

std::string CheckedModules::query_for(std::span<const DelicateSchema> schemas) {
    if (schemas.empty() && options_.time_field.empty()) return {};
    std::vector<std::string_view> names;
    for (Module& module : modules_) {
        if (!judge(module, schemas)) names.emplace_back(module.name);
    }
    return fmt::format("?modules={}", fmt::join(names, ","));
}

schema::Problem CheckedModules::admit(const std::string& name, std::span<const DelicateSchema> schemas) {
    if (const auto known = std::ranges::find(modules_, name, &Module::name); known != modules_.end())
        return judge(*known, schemas);
    if (modules_.size() == most_modules) modules_.pop_front();
    return judge(modules_.emplace_back(name, fetch_module(client_, name)), schemas);
}

schema::Problem CheckedModules::judge(Module& module, std::span<const DelicateSchema> schemas) const {
    if (schema::Problem problem = check_options(*module.types, options_)) return problem;
    const schema::TypeId type = find_input(*module.types, options_, options_.message)->type;
    for (const auto& [id, shape] : schemas) {
        const auto [verdict, is_new] = module.verdicts.try_emplace(id);
        if (is_new) verdict->second = avro::check_meaning(*shape, *module.types, type);
        if (verdict->second) return fmt::format("cannot use schema {}: {}", id, *verdict->second);
    }
    return std::nullopt;
}

}  // namespace tandem::kafka
