// `tandem bridge`, which runs this program.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tools/kafka/bridges.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {
namespace {

constexpr int usage_error = 2;
constexpr std::size_t longest_name = 180;

std::string check_pattern(const std::string& pattern) {
    const std::size_t slash = pattern.find('/');
    if (slash == std::string::npos || slash > pattern.find('$') || slash + 1 == pattern.size())
        return "expected TYPE/KEY, such as 'meter/$key'. The single quotes keep the shell from replacing $key";
    for (std::size_t at = pattern.find('$'); at != std::string::npos; at = pattern.find('$', at + 1)) {
        const std::string_view rest = std::string_view(pattern).substr(at);
        if (!rest.starts_with("$key") && !rest.starts_with("$partition"))
            return "only $key and $partition are replaced";
    }
    return {};
}

int run_bridge(int argc, char** argv) {
    std::string cluster_file;
    std::string token;
    std::string brokers;
    std::string config;
    std::string format = "json";
    std::string registry;
    InOptions in;
    OutOptions out;

    CLI::App app("Carries records between a cluster and another system.", "tandem bridge");
    app.add_option("--cluster", cluster_file, "The cluster.json")->envname("TANDEM_CLUSTER")->type_name("FILE");
    app.add_option("--token", token, "A token to use in place of the file's")->envname("TANDEM_TOKEN");
    app.fallthrough()->require_subcommand(1);
    CLI::App& kafka = *app.add_subcommand("kafka", "To and from Kafka")->require_subcommand(1);
    CLI::App& from_kafka = *kafka.add_subcommand("in", "Apply each record of a topic once, in its partition's order");
    CLI::App& to_kafka =
        *kafka.add_subcommand("out", "Write each record of a consumer to a topic, keyed by its process");
    for (CLI::App* const either : {&from_kafka, &to_kafka}) {
        either->add_option("--brokers", brokers, "HOST:PORT,...")->required();
        either->add_option("--topic", either == &to_kafka ? out.topic : in.topic, "The topic")->required();
        either->add_option("--config", config, "librdkafka's settings, as for TLS and SASL: lines of NAME=VALUE")
            ->type_name("FILE");
        either->add_option("--format", format, "Of the values")->check(CLI::IsMember({"json", "avro"}));
        either->add_option("--schema-registry", registry, "For Avro")->type_name("URL");
    }
    from_kafka.add_option("--to", in.to, "The process, in which $key and $partition are replaced")
        ->required()
        ->check(check_pattern);
    from_kafka.add_option("--message", in.message, "The type of each value")->required();
    from_kafka.add_option("--refused-to", in.refused_to, "The topic for bad records, which otherwise stop the bridge");
    from_kafka.add_option("--name", in.name, "Under which the cluster keeps the position; by default kafka:TOPIC:TO");
    from_kafka.add_flag("--accept-gap", in.accepts_gap, "Go on though Kafka has deleted records that were not read");
    from_kafka.add_flag("--lenient", in.is_lenient,
                        "Pass over new fields and nulls in JSON, as is always done for Avro");
    from_kafka.add_option("--time-field", in.time_field, "The message's field that gets the record's own time, in ms");
    from_kafka.add_flag("--skip-tombstones", in.skips_tombstones, "Pass over records with no value")
        ->excludes(
            from_kafka.add_option("--tombstone", in.tombstone, "The message to send for a record with no value"));
    to_kafka.add_option("--key-without", out.key_prefix, "Such as meter/, for the key 17 in place of meter/17")
        ->type_name("PREFIX");
    to_kafka.add_flag("--drop-lost-fields", out.drops_lost_fields,
                      "In Avro, leave out fields that a deploy has removed");
    to_kafka.add_option("--consumer", out.consumer, "As `tandem consumer set` has made it")->required();
    to_kafka.add_option("--part", out.part, "Such as 0/4, if four bridges share the consumer");
    to_kafka.add_flag("--use-added-partitions", out.uses_added_partitions,
                      "Move keys to the partitions that the topic has gained, once its readers have caught up");
    to_kafka.add_flag("--enum-names", out.names_enumerators,
                      "In JSON, write enumerators by name, since a deploy may change their numbers");
    to_kafka.add_flag("--accept-repeats", out.accepts_repeats,
                      "Go on though Kafka has forgotten how far a bridge had written when it was killed");
    try {
        app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
        return app.exit(error) == 0 ? EXIT_SUCCESS : usage_error;
    }

    if (cluster_file.empty()) throw std::runtime_error("give --cluster FILE, or set TANDEM_CLUSTER");
    ClusterFile cluster = token.empty() ? load_cluster_file(cluster_file) : load_cluster_addresses(cluster_file);
    if (!token.empty()) cluster.token = token;
    in.cluster = out.cluster = cluster;
    if (format == "avro" ? !registry.starts_with("http://") && !registry.starts_with("https://") : !registry.empty())
        throw std::runtime_error("--format avro goes together with --schema-registry and its http or https URL");
    Settings settings = read_settings(brokers, config);
    in.registry = out.registry = avro::take_registry_place(registry, settings);
    in.settings = out.settings = settings;
    in.is_lenient |= format == "avro";
    catch_interruptions();
    if (to_kafka.parsed()) {
        bridge_out(out);
        return EXIT_SUCCESS;
    }
    in.is_named = !in.name.empty();
    if (!in.is_named) in.name = fmt::format("kafka:{}:{}", in.topic, in.to);
    if (in.name.size() > longest_name)
        throw std::runtime_error(fmt::format("give a --name of up to {} bytes", longest_name));
    if (in.topic.starts_with('^')) throw std::runtime_error("--topic: expected one topic, and no pattern");
    if (in.refused_to == in.topic) throw std::runtime_error("--refused-to: expected another topic");
    bridge_in(in);
    return EXIT_SUCCESS;
}

}  // namespace
}  // namespace tandem::kafka

int main(int argc, char** argv) {
    try {
        return tandem::kafka::run_bridge(argc, argv);
    } catch (const tandem::kafka::Stopped&) {
        return EXIT_SUCCESS;
    } catch (const std::exception& error) {
        tandem::kafka::log("tandem bridge: {}", error.what());
        return EXIT_FAILURE;
    }
}
