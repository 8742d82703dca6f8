// Usage: kafka_benchmark [RECORDS [PARTS [json|avro]]]
// How quickly five local boxes take a topic's records, and then how quickly the records that those caused are written
// to another. A tenth of the 100,000 homes get over half of the records.
#include <ctime>
#include <random>

#include "kafka/mock_registry.hpp"
#include "kafka/plant_rig.hpp"
#include "tools/kafka/avro/registry.hpp"

namespace tandem::support {
namespace {

constexpr int partitions = 32;

// From the first progress, since joining a group takes seconds.
void report_rate(const char* what, std::int64_t goal, const std::function<std::int64_t()>& progress) {
    std::int64_t first = 0;
    std::ignore = eventually([&] { return (first = progress()) != 0; });
    const Instant began = steady_now();
    std::ignore = eventually([&] { return progress() >= goal; }, std::chrono::minutes(3));
    const std::chrono::duration<double> took = steady_now() - began;
    fmt::print("{}: {} of {} records, {:.0f} a second.\n", what, progress(), goal,
               static_cast<double>(goal - first) / took.count());
}

void report_processor_time(std::int64_t count, const std::vector<std::unique_ptr<Program>>& bridges) {
    double microseconds = 0;
    for (const auto& bridge : bridges) {
        clockid_t clock{};
        timespec used{};
        if (::clock_getcpuclockid(bridge->pid(), &clock) != 0 || ::clock_gettime(clock, &used) != 0)
            throw std::runtime_error("a bridge has ended");
        microseconds += 1e6 * static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e3;
    }
    fmt::print("  The bridges took {:.2f} us of a processor for each.\n", microseconds / static_cast<double>(count));
}

void measure(std::int64_t count, int parts, bool is_avro) {
    MockRegistry registry;
    const std::uint32_t schema = registry.add("", R"({"type":"record","name":"Dispatch","fields":[{"name":"mode","type":
        {"type":"enum","name":"Mode","symbols":["idle","charge","discharge"]}}]})");
    const std::string value = is_avro ? kafka::avro::frame_for(schema) + '\2' : R"({"mode":"charge"})";
    const RealKafka kafka({{"in", partitions}, {"out", partitions}});
    TestCluster cluster({.module = PLANT, .nodes = 2, .shards = 40});
    std::ignore = cluster.tandem({"consumer", "set", "orders", "--prefix", "home/"});
    std::vector<KafkaRecord> records;
    std::mt19937_64 random(std::random_device{}());
    for (std::int64_t made = 0; made < count; ++made)
        records.push_back({std::to_string(random() % (made % 2 == 0 ? 10'000 : 100'000)), value});
    kafka.write("in", records);

    const auto start = [&](std::vector<std::string> words) {
        if (is_avro) {
            words.insert(words.end(), {"--format", "avro", "--schema-registry", registry.url(), "--config",
                                       kafka.file_with("schema.registry.basic.auth.user.info=me:secret")});
        }
        return start_bridge(cluster, kafka, words);
    };
    std::vector<std::unique_ptr<Program>> in;
    in.push_back(start({"in", "--topic", "in", "--to", "home/$key", "--message", "Dispatch"}));
    report_rate("In", count, [&] { return cluster.client().get("/v1/consumers/orders").at("records").as_int64(); });
    report_processor_time(count, in);
    std::vector<std::unique_ptr<Program>> out;
    out.reserve(static_cast<std::size_t>(parts));
    for (int part = 0; part < parts; ++part) {
        out.push_back(
            start({"out", "--consumer", "orders", "--topic", "out", "--part", fmt::format("{}/{}", part, parts)}));
    }
    report_rate("Out", count,
                [&] { return count - cluster.client().get("/v1/consumers/orders").at("records").as_int64(); });
    report_processor_time(count, out);
    fmt::print("The topic has {}.\n", kafka.count("out"));
}

}  // namespace
}  // namespace tandem::support

int main(int argc, char** argv) {
    tandem::support::measure(argc > 1 ? std::stol(argv[1]) : 3'000'000, argc > 2 ? std::stoi(argv[2]) : 4,
                             argc > 3 && std::string_view(argv[3]) == "avro");
}
