// The options of the commands for services, consumers and bridges.
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/outside_commands.hpp"

namespace tandem::cli {
namespace {

struct OutsideArguments {
    ServiceOptions service;
    ConsumerOptions consumer;
    std::string name;
};

void add_service_commands(CommandLine& line, OutsideArguments& given) {
    CLI::App& service =
        line.command(line.root(), "service", "Set, list or remove the services that handlers ask", nullptr);
    CLI::App& set = line.remote(service, "set", "Say where a service is. This replaces all that was set for it",
                                [&](Session& session) { set_service(session, given.service); });
    set.add_option("NAME", given.service.name, "As the module declares it")->required();
    set.add_option("--url", given.service.url, "An ask of NAME/pay is posted to URL/pay")->required()->type_name("URL");
    set.add_option("--header-file", given.service.header_file, "Lines such as Authorization: Bearer SECRET")
        ->type_name("FILE");
    set.add_option("--ca-file", given.service.ca_file, "Its authorities, in PEM; by default the system's")
        ->type_name("FILE");
    set.add_option("--at-once", given.service.at_once, "Calls under way in the whole cluster; by default 32");
    set.add_option("--quota", given.service.quota_bytes, "Waiting calls that slow their askers; by default 256 MiB")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
        ->type_name("BYTES");
    line.remote(service, "list", "List the services, with their waiting and failing calls", list_services);
    line.remote(service, "remove", "Stop calling a service. Its calls wait",
                [&](Session& session) { remove_service(session, given.name); })
        .add_option("NAME", given.name, "The service's name")
        ->required();
}

void add_consumer_commands(CommandLine& line, OutsideArguments& given) {
    CLI::App& consumer = line.command(line.root(), "consumer", "Set, list or delete durable consumers", nullptr);
    CLI::App& set = line.remote(consumer, "set", "Make a consumer, or change its quota",
                                [&](Session& session) { set_consumer(session, given.consumer); });
    set.add_option("NAME", given.consumer.name, "The consumer's name")->required();
    CLI::Option* const prefix = as_prefix(
        set.add_option("--prefix", given.consumer.prefix, "Keep the records of processes whose names start so"));
    set.add_option("--types", given.consumer.types, "Only these records")
        ->type_name("NAME,...")
        ->allow_extra_args(false)
        ->delimiter(',')
        ->needs(prefix);
    set.add_option("--quota,--quota-bytes", given.consumer.quota_bytes, "What it may keep; at first 1 GiB")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
        ->type_name("BYTES");
    line.remote(consumer, "list", "List the consumers, with their backlogs", list_consumers);
    line.remote(consumer, "delete", "Delete a consumer and the records that it keeps",
                [&](Session& session) { delete_consumer(session, given.name); })
        .add_option("NAME", given.name, "The consumer's name")
        ->required();
}

void add_bridge_command(CommandLine& line) {
    CLI::App& bridge = line.command(line.root(), "bridge",
                                    "Carry records from or to Kafka: see `tandem bridge kafka --help`", nullptr);
    bridge.fallthrough(false)->prefix_command();
    line.set_action(bridge, [&]() -> int { become_bridge(line.session(), bridge.remaining()); });
}

}  // namespace

void add_outside_commands(CommandLine& line) {
    auto& given = line.keep<OutsideArguments>();
    line.begin_heading("Reach the outside world");
    add_service_commands(line, given);
    add_consumer_commands(line, given);
    add_bridge_command(line);
}

}  // namespace tandem::cli
