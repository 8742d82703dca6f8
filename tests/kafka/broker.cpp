#include "kafka/broker.hpp"

#include <fmt/format.h>

#include <fstream>

namespace tandem::support {
namespace {

constexpr std::string_view broker_settings = R"(
process.roles=broker,controller
node.id=1
log.dirs={0}
listeners=PLAINTEXT://{1},SASL_PLAINTEXT://{2},CONTROLLER://{3}
controller.listener.names=CONTROLLER
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
controller.quorum.voters=1@{3}
sasl.enabled.mechanisms=SCRAM-SHA-512
listener.name.sasl_plaintext.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
auto.create.topics.enable=false
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.abort.timed.out.transaction.cleanup.interval.ms=500
group.initial.rebalance.delay.ms=0
broker.heartbeat.interval.ms=500
log.cleaner.dedupe.buffer.size=8000000
log.cleaner.backoff.ms=200
log.index.size.max.bytes=100000
log.initial.task.delay.ms=0
)";

}  // namespace

KafkaBroker::KafkaBroker() {
    if (!std::filesystem::exists(KAFKA_JARS)) throw std::runtime_error("run scripts/fetch-kafka-broker first");
    std::ofstream(folder_ / "settings") << fmt::format(broker_settings, (folder_ / "data").string(), address(),
                                                       address_for_logins(), address_at(2));
    const Outcome formatted = run_java({"kafka.tools.StorageTool", "format", "--cluster-id", "dGFuZGVtLXRlc3RzLW9uZQ",
                                        "--add-scram", "SCRAM-SHA-512=[name=tandem,password=meter]", "--config"})
                                  ->finish();
    if (formatted.status != 0)
        throw std::runtime_error("cannot format Kafka's folder: " + formatted.out + formatted.err);
    start();
}

std::string KafkaBroker::address_at(int place) const {
    return fmt::format("127.0.0.1:{}", ports_.first() + place);
}

std::filesystem::path KafkaBroker::folder_of(const std::string& topic) const {
    return folder_ / "data" / (topic + "-0");
}

// These options make it start sooner. The file of settings is the last argument.
std::unique_ptr<Program> KafkaBroker::run_java(const std::vector<std::string>& arguments) const {
    std::vector<std::string> words{"java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
                                   "-XX:-UsePerfData"};
    words.insert(words.end(), {"-Djava.io.tmpdir=" + folder_.path().string(), "-cp", std::string(KAFKA_JARS) + "/*"});
    words.emplace_back("-Dorg.slf4j.simpleLogger.logFile=System.out");
    words.insert(words.end(), arguments.begin(), arguments.end());
    words.push_back(folder_ / "settings");
    return std::make_unique<Program>(words);
}

void KafkaBroker::start() {
    program_ = run_java({"kafka.Kafka"});
    if (!eventually([&] { return program_->out().find("Kafka Server started") != std::string::npos; }, 2 * patience))
        throw std::runtime_error("Kafka has not started: " + program_->out());
}

}  // namespace tandem::support
