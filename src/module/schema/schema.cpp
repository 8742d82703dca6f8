#include "module/schema/schema.hpp"

#include <algorithm>
#include <cctype>
#include <mutex>

#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

constexpr std::size_t largest_fixed_size = std::size_t{1} << 31U;
constexpr std::size_t longest_process_type = 64;

void require_sound(bool condition) {
    if (!condition) throw std::runtime_error("the module's description is damaged");
}

bool has_valid_shape(const Type& type) {
    const std::size_t parts = type.parts.size();
    if (is_number(type)) {
        const std::size_t narrowest = type.kind == Kind::floating ? 4 : 1;
        return parts == 0 && std::has_single_bit(type.size) && type.size >= narrowest && type.size <= 8;
    }
    if (type.kind == Kind::array) return parts == 1 && type.size > 0 && type.size < largest_fixed_size;
    if (type.kind == Kind::boolean || type.kind == Kind::text) return parts == 0;
    if (type.kind == Kind::map) return parts == 2;
    if (type.kind == Kind::tuple || type.kind == Kind::variant) return parts != 0;
    if (is_sequence(type) || type.kind == Kind::optional) return parts == 1;
    return type.kind == Kind::structure;
}

void check_lengths(const description::Module& module, std::size_t most) {
    std::size_t longest = module.messages.size() + module.tables.size();
    for (const Process& process : module.processes) longest += 1 + process.accepts.size();
    for (const Type& type : module.types) longest = std::max(longest, type.parts.size());
    for (const Enum& named : module.enums) longest = std::max(longest, named.enumerators.size());
    if (longest > most) throw std::runtime_error(fmt::format("the description has a list of more than {} names", most));
}

void check_references(const description::Module& module) {
    const auto require_struct = [&](TypeId id) {
        require_sound(id < module.types.size() && module.types[id].kind == Kind::structure);
    };
    const auto require_message = [&](const Message& message) {
        require_sound(message.fingerprint != 0);
        require_struct(message.type);
    };
    for (const Type& type : module.types) {
        require_sound(has_valid_shape(type));
        for (const auto& part : type.parts) require_sound(part.type < module.types.size());
    }
    for (const Message& message : module.messages) require_message(message);
    for (const Table& table : module.tables) require_message(table.value);
    for (const Enum& named : module.enums) {
        require_sound(named.type < module.types.size() && is_integer(module.types[named.type]));
    }
    for (const MessageHook& hook : module.message_hooks) {
        require_struct(hook.earlier);
        require_message(hook.later);
    }
    for (const Process& process : module.processes) {
        require_struct(process.state);
        for (const TypeId earlier : process.upgrades_from) require_struct(earlier);
        for (const Message& message : process.accepts) require_message(message);
    }
}

// An optional that holds itself with nothing between would be followed for ever, since it adds no depth to a path.
void check_optionals_end(const std::vector<Type>& types) {
    for (const Type& outermost : types) {
        std::size_t layers = 0;
        for (const Type* type = &outermost; type->kind == Kind::optional; type = &types[type->parts[0].type]) {
            require_sound(++layers <= max_input_depth);
        }
    }
}

// Fills in sizes[id], which is zero until then.
std::size_t measure(const std::vector<Type>& types, TypeId id, std::size_t depth, std::vector<std::size_t>& sizes) {
    if (sizes[id] != 0) return sizes[id];
    require_sound(depth < max_trusted_depth);
    const Type& type = types[id];
    std::size_t size = 0;
    if (type.kind == Kind::floating) {
        size = type.size;
    } else if (type.kind == Kind::array) {
        const TypeId item = type.parts[0].type;
        size = type.size * (is_number(types[item]) ? types[item].size : measure(types, item, depth + 1, sizes));
    } else if (type.kind == Kind::tuple || type.kind == Kind::structure) {
        for (const auto& part : type.parts) size += measure(types, part.type, depth + 1, sizes);
    } else if (type.kind == Kind::variant) {
        size = 1 + measure(types, type.parts[0].type, depth + 1, sizes);
    }
    require_sound(size < largest_fixed_size);
    return sizes[id] = std::max<std::size_t>(size, 1);
}

void check_names(const Schema& schema) {
    for (const Process& process : schema.processes()) {
        if (!is_valid_type_name(process.name)) {
            throw std::runtime_error(fmt::format("the process type {} must be 1 to {} letters, digits, '_' or '-'",
                                                 in_quotes(process.name), longest_process_type));
        }
        if (schema.find_process(process.name) != &process) {
            throw std::runtime_error(fmt::format("the process type \"{}\" is defined twice", process.name));
        }
        for (const Message& message : process.accepts) {
            if (find_accepted(process, message.name) == &message) continue;
            throw std::runtime_error(fmt::format("\"{}\" accepts two messages named {}", process.name, message.name));
        }
    }
    for (const Message& message : schema.messages()) {
        const Message& first = *schema.find_message(message.fingerprint);
        if (first.name == message.name) continue;
        throw std::runtime_error(
            fmt::format("the messages {} and {} happen to share a fingerprint; rename one", first.name, message.name));
    }
}

void check_tables(const Schema& schema) {
    for (const Table& table : schema.tables()) {
        if (!is_valid_type_name(table.name)) {
            throw std::runtime_error(fmt::format("the table {} must be named with 1 to {} letters, digits, '_' or '-'",
                                                 in_quotes(table.name), longest_process_type));
        }
        const Table& first = *std::ranges::find_if(schema.tables(), [&](const Table& other) {
            return other.name == table.name || other.value.fingerprint == table.value.fingerprint;
        });
        if (&first == &table) continue;
        throw std::runtime_error(
            fmt::format(R"(the tables "{}" and "{}" need different names and types)", first.name, table.name));
    }
}

// Modules have few types, so a scan beats a hash table.
template <class Item, class Key, class Member>
const Item* find_by(const std::vector<Item>& items, const Key& key, Member member) {
    const auto found = std::ranges::find(items, key, member);
    return found == items.end() ? nullptr : &*found;
}

std::vector<Service> services_in(const Schema& schema) {
    const auto message_of = [&](const description::Part& remark) {
        const Message* const message = find_by(schema.messages(), remark.type, &Message::type);
        require_sound(message != nullptr);
        return *message;
    };
    std::vector<Service> services;
    const std::span<const description::Part> remarks = schema.remarks();
    for (std::size_t place = 0; place < remarks.size(); ++place) {
        if (remarks[place].name != description::remark::service_request) continue;
        require_sound(place + 1 < remarks.size() && remarks[place + 1].name == description::remark::service_reply);
        services.push_back({remarks[place].initial, message_of(remarks[place]), message_of(remarks[place + 1])});
    }
    return services;
}

void check_services(const Schema& schema) {
    for (const Service& service : schema.services()) {
        if (!is_valid_type_name(service.name)) {
            throw std::runtime_error(
                fmt::format("the service {} must be named with 1 to {} letters, digits, '_' or '-'",
                            in_quotes(service.name), longest_process_type));
        }
        if (schema.find_process(service.name) != nullptr)
            throw std::runtime_error(fmt::format("\"{}\" names both a service and a type of process", service.name));
        if (schema.find_service(service.name, service.request.name) != &service) {
            throw std::runtime_error(
                fmt::format("the service \"{}\" is declared twice for {}", service.name, service.request.name));
        }
    }
}

}  // namespace

std::shared_ptr<const Schema> shared_schema(ByteView description) {
    static std::mutex mutex;
    static std::vector<std::weak_ptr<const Schema>> in_use;
    const std::lock_guard lock(mutex);
    std::erase_if(in_use, [](const auto& each) { return each.expired(); });
    for (const auto& each : in_use) {
        if (auto known = each.lock(); known && known->encoded() == description) return known;
    }
    auto made = std::make_shared<const Schema>(description);
    in_use.push_back(made);
    return made;
}

bool is_valid_type_name(std::string_view name) {
    const auto allowed = [](unsigned char letter) {
        return std::isalnum(letter) != 0 || letter == '_' || letter == '-';
    };
    return !name.empty() && name.size() <= longest_process_type && std::ranges::all_of(name, allowed);
}

Schema::Schema(ByteView description, std::size_t longest_list) : encoded_(description) {
    const std::uint64_t format = Input(description).varint();
    if (format == 0 || format > description::format) {
        throw std::runtime_error(fmt::format("the module's description has format {}, but this Tandem reads 1 to {}",
                                             format, description::format));
    }
    constexpr std::size_t lists_added_by_format_2 =
        std::tuple_size_v<decltype(detail::fields_of<description::Module>)> - 4;
    require_sound(decode_value(encoded_ + std::string(format == 1 ? lists_added_by_format_2 : 0, '\0'), module_));
    check_lengths(module_, longest_list);
    check_references(module_);
    module_.rules.resize(module_.processes.size());
    check_optionals_end(module_.types);
    smallest_sizes_.resize(module_.types.size());
    for (TypeId id = 0; id < module_.types.size(); ++id) measure(module_.types, id, 0, smallest_sizes_);
    enum_places_.resize(module_.types.size());
    for (std::size_t place = 0; place < enums().size(); ++place) enum_places_[enums()[place].type] = place + 1;
    has_remarks_ = !module_.types.empty() && module_.types.back().name == description::remarks_name;
    check_names(*this);
    check_tables(*this);
    services_ = services_in(*this);
    check_services(*this);
    reads_caller_ = std::ranges::count(remarks(), description::remark::reads_caller, &description::Part::name) != 0;
}

std::string_view Schema::clock_of(TypeId id) const {
    for (const auto& [what, on, detail] : remarks()) {
        if (on == id && what == description::remark::clock) return detail;
    }
    return {};
}

bool Schema::is_unlisted_enum(TypeId id) const {
    return std::ranges::any_of(remarks(), [&](const description::Part& remark) {
        return remark.type == id && remark.name == description::remark::unlisted_enum;
    });
}

bool Schema::is_only_for_asks(const Process& process, const Message& message) const {
    return std::ranges::any_of(remarks(), [&](const description::Part& remark) {
        return remark.type == message.type && remark.name == description::remark::only_in_asks &&
               remark.initial == process.name;
    });
}

bool Schema::refusal_ends_ask(const Process& process, std::string_view purpose) const {
    return std::ranges::any_of(remarks(), [&](const description::Part& remark) {
        return remark.name == description::remark::refusal_ends_ask && remark.initial == process.name &&
               type(remark.type).name == purpose;
    });
}

bool Schema::has_service(std::string_view name) const {
    return find_by(services_, name, &Service::name) != nullptr;
}

const Service* Schema::find_service(std::string_view name, std::string_view request) const {
    const auto found = std::ranges::find_if(
        services_, [&](const Service& service) { return service.name == name && service.request.name == request; });
    return found == services_.end() ? nullptr : &*found;
}

std::uint64_t Schema::kept_records(const Process& process) const {
    const bool is_exact = std::ranges::any_of(remarks(), [&](const description::Part& remark) {
        return remark.name == description::remark::counts_records && remark.initial == process.name;
    });
    return is_exact ? process.keep_output_records : std::max(process.keep_output_records, usual_kept_records);
}

bool Schema::may_fail_to_load(const Process& process) const {
    return std::ranges::none_of(remarks(), [&](const description::Part& remark) {
        return remark.type == process.state && remark.name == description::remark::always_loads;
    });
}

bool Schema::may_send(const Message& message) const {
    return is_of_0_4() || message.fingerprint == fingerprint_of<Exited> ||
           std::ranges::count(module_.sendable, message.fingerprint) != 0;
}

const Process* Schema::find_process(std::string_view type_name) const {
    return find_by(module_.processes, type_name, &Process::name);
}

const Table* Schema::find_table(std::string_view name) const {
    return find_by(module_.tables, name, &Table::name);
}

const Message* Schema::find_message(std::uint32_t fingerprint) const {
    return find_by(module_.messages, fingerprint, &Message::fingerprint);
}

const Message* find_accepted(const Process& process, std::string_view name) {
    return find_by(process.accepts, name, &Message::name);
}

const Message* find_accepted(const Process& process, std::uint32_t fingerprint) {
    return find_by(process.accepts, fingerprint, &Message::fingerprint);
}

std::string explain_unknown_process(const Schema& schema, std::string_view type_name) {
    if (schema.has_service(type_name))
        return fmt::format("{} is an outside service, which only a handler's ask can reach", in_quotes(type_name));
    return fmt::format("there is no process type {}; the module has: {}", in_quotes(type_name),
                       names_in(schema.processes()));
}

std::string explain_unknown_table(const Schema& schema, std::string_view name) {
    return fmt::format("there is no table {}; the module has: {}", in_quotes(name), names_in(schema.tables()));
}

std::string explain_unaccepted(const Process& process, std::string_view message_name) {
    if (find_accepted(process, message_name) != nullptr) {
        return fmt::format("\"{}\" accepts a different struct that is also named {}", process.name, message_name);
    }
    return fmt::format("\"{}\" does not accept {}; it accepts: {}", process.name, in_quotes(message_name),
                       names_in(process.accepts));
}

std::string explain_unaccepted(const Schema& schema, const Process& process, std::string_view message_name) {
    Process for_clients = process;
    std::erase_if(for_clients.accepts, [&](const Message& each) {
        return each.name != message_name && check_not_internal(schema, process, each).has_value();
    });
    return explain_unaccepted(for_clients, message_name);
}

Problem check_not_internal(const Schema& schema, const Process& process, const Message& message) {
    if (std::ranges::count(schema.rules(process).internal, message.fingerprint) == 0) return std::nullopt;
    return fmt::format("{} is internal to \"{}\": only processes and timers can send it", message.name, process.name);
}

Problem validate_input(const Schema& schema, const Process& process, ByteView message) {
    const Message* accepted = find_accepted(process, fingerprint_in(message));
    if (accepted == nullptr) {
        if (const Message* known = schema.find_message(fingerprint_in(message))) {
            return explain_unaccepted(schema, process, known->name);
        }
        return fmt::format(
            "the message's name or fields differ from the deployed module's; \"{}\" accepts: {}. "
            "Build the client with the same structs as the module",
            process.name, names_in(process.accepts));
    }
    if (Problem problem = check_not_internal(schema, process, *accepted)) return problem;
    Path path(Origin::client);
    Buffer nothing;
    return attempt(accepted->name, path, nothing, [&] {
        Input in(message.substr(fingerprint_size));
        skip_value(schema, accepted->type, Width::compact, in, path);
        require_finished(in);
    });
}

}  // namespace tandem::schema
