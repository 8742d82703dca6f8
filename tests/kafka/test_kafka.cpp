#include "kafka/test_kafka.hpp"

#include <fmt/format.h>

#include <fstream>

#include "tools/kafka/fenced_writer.hpp"

namespace tandem::support {
namespace {

constexpr int kafka_patience_ms = 60'000;

KafkaRecord copy_of(const rd_kafka_message_t& record) {
    KafkaRecord copy{std::string(kafka::key_of(record)), std::string(kafka::value_of(record))};
    rd_kafka_headers_t* headers = nullptr;
    if (rd_kafka_message_headers(&record, &headers) != RD_KAFKA_RESP_ERR_NO_ERROR) return copy;
    const char* name = nullptr;
    const void* value = nullptr;
    std::size_t size = 0;
    for (std::size_t place = 0; rd_kafka_header_get_all(headers, place, &name, &value, &size) == 0; ++place)
        copy.headers[name] = std::string(static_cast<const char*>(value), size);
    return copy;
}

kafka::Partitions first_partition_of(const std::string& topic, std::int64_t offset = 0) {
    kafka::Partitions list(rd_kafka_topic_partition_list_new(1));
    rd_kafka_topic_partition_list_add(list.get(), topic.c_str(), 0)->offset = offset;
    return list;
}

kafka::Handle make_writer_with(const kafka::Settings& settings) {
    return kafka::make_handle(RD_KAFKA_PRODUCER, kafka::make_config({}, settings, {}));
}

}  // namespace

std::string TestKafka::file_with(const std::string& settings) const {
    std::string path = files_ / std::to_string(++files_made_);
    std::ofstream(path) << settings;
    return path;
}

kafka::PatientClient TestKafka::waiter() {
    return {{.endpoints = {"http://127.0.0.1:1"}}, 0, [end = steady_now() + patience] {
                if (steady_now() > end) throw std::runtime_error("Kafka does not answer");
                return false;
            }};
}

void TestKafka::write(const std::string& topic, const std::vector<KafkaRecord>& records,
                      const kafka::Settings& more) const {
    kafka::Settings all = more;
    all.merge(settings());
    kafka::Writer writer(all, name(topic));
    const auto wait = [&, client = waiter()] {
        writer.poll(10);
        if (writer.failure()) throw kafka::KafkaError(*writer.failure());
        client.pause({});
    };
    for (const KafkaRecord& record : records) {
        std::vector<kafka::Header> headers;
        headers.reserve(record.headers.size());
        for (const auto& [header, value] : record.headers) headers.push_back({header.c_str(), value});
        while (!writer.write(record.key, record.value, headers)) wait();
    }
    while (writer.confirmed() != writer.written()) wait();
}

kafka::Offsets TestKafka::offsets_of(const std::string& topic, int partition) const {
    return kafka::RecordFinder(settings(), name(topic)).offsets_of(partition, waiter());
}

std::vector<KafkaRecord> TestKafka::read(const std::string& topic, const kafka::Settings& more) const {
    kafka::Settings all = more;
    all.merge(settings());
    const kafka::Handle reader = kafka::make_lone_reader({}, all);
    const kafka::Topic handle = kafka::make_topic(reader, name(topic));
    const int partitions = kafka::describe_topic(reader, name(topic), waiter()).partitions;
    std::vector<KafkaRecord> records;
    for (int partition = 0; partition < partitions; ++partition) {
        rd_kafka_consume_start(handle.get(), partition, RD_KAFKA_OFFSET_BEGINNING);
        kafka::Record record;
        while ((record = kafka::Record(rd_kafka_consume(handle.get(), partition, kafka_patience_ms))) &&
               record->err == 0)
            records.push_back(copy_of(*record));
        rd_kafka_consume_stop(handle.get(), partition);
        if (!record || record->err != RD_KAFKA_RESP_ERR__PARTITION_EOF)
            throw std::runtime_error("cannot read " + topic);
    }
    return records;
}

KafkaBroker& RealKafka::broker() {
    static KafkaBroker shared;
    return shared;
}

RealKafka::RealKafka(const KafkaTopics& topics) {
    static int cases = 0;
    brokers_ = broker().address();
    suffix_ = fmt::format("-{}", ++cases);
    for (const auto& [topic, partitions] : topics) create(topic, partitions);
}

// Its caller waits for the effect, so the answer is not read. A handle that has known a deleted topic of the same name
// can wait for its leader for good, so each call has a new one.
void RealKafka::administer(const std::function<void(rd_kafka_t*, rd_kafka_queue_t*)>& send) const {
    const kafka::Handle admin = make_writer_with(settings());
    const kafka::Queue queue(rd_kafka_queue_new(admin.get()));
    send(admin.get(), queue.get());
    rd_kafka_event_destroy(rd_kafka_queue_poll(queue.get(), kafka_patience_ms));
}

void RealKafka::await_partitions(const std::string& topic, int partitions) const {
    const kafka::Handle admin = make_writer_with(settings());
    if (!eventually([&] { return kafka::describe_topic(admin, name(topic), waiter()).partitions == partitions; }))
        throw std::runtime_error(topic + " has not got its partitions");
    std::ignore = offsets_of(topic, partitions - 1);
}

void RealKafka::create(const std::string& topic, int partitions, const kafka::Settings& settings) const {
    rd_kafka_NewTopic_t* request = rd_kafka_NewTopic_new(name(topic).c_str(), partitions, 1, nullptr, 0);
    for (const auto& [setting, value] : settings) rd_kafka_NewTopic_set_config(request, setting.c_str(), value.c_str());
    administer([&](auto* admin, auto* queue) { rd_kafka_CreateTopics(admin, &request, 1, nullptr, queue); });
    rd_kafka_NewTopic_destroy(request);
    await_partitions(topic, partitions);
}

void RealKafka::remove(const std::string& topic) const {
    rd_kafka_DeleteTopic_t* request = rd_kafka_DeleteTopic_new(name(topic).c_str());
    administer([&](auto* admin, auto* queue) { rd_kafka_DeleteTopics(admin, &request, 1, nullptr, queue); });
    rd_kafka_DeleteTopic_destroy(request);
    if (!eventually([&] { return !std::filesystem::exists(broker().folder_of(name(topic))); }))
        throw std::runtime_error(topic + " has not been deleted");
}

void RealKafka::grow(const std::string& topic, int partitions) const {
    rd_kafka_NewPartitions_t* request =
        rd_kafka_NewPartitions_new(name(topic).c_str(), static_cast<std::size_t>(partitions), nullptr, 0);
    administer([&](auto* admin, auto* queue) { rd_kafka_CreatePartitions(admin, &request, 1, nullptr, queue); });
    rd_kafka_NewPartitions_destroy(request);
    await_partitions(topic, partitions);
}

void RealKafka::expire(const std::string& topic, std::int64_t oldest_kept) const {
    const std::int64_t oldest = oldest_kept == RD_KAFKA_OFFSET_END ? offsets_of(topic).end : oldest_kept;
    rd_kafka_DeleteRecords_t* request = rd_kafka_DeleteRecords_new(first_partition_of(name(topic), oldest).get());
    administer([&](auto* admin, auto* queue) { rd_kafka_DeleteRecords(admin, &request, 1, nullptr, queue); });
    rd_kafka_DeleteRecords_destroy(request);
    if (offsets_of(topic).oldest != oldest) throw std::runtime_error(topic + " has kept its records");
}

void RealKafka::write_transaction(const std::string& topic, const std::vector<KafkaRecord>& records,
                                  Ending ending) const {
    const std::int64_t end = offsets_of(topic).end + std::ssize(records) + 1;
    {
        const kafka::PatientClient client = waiter();
        kafka::FencedWriter writer(settings(), name(topic), name("stranger"), client);
        for (const KafkaRecord& record : records) writer.write(0, record.key, record.value, {});
        const kafka::Settings all{{"isolation.level", "read_uncommitted"}, {"bootstrap.servers", brokers_}};
        const kafka::RecordFinder finder(all, name(topic));
        while (finder.offsets_of(0, client).end != end - 1) client.pause(std::chrono::milliseconds(10));
        if (ending == Ending::commit) writer.commit("any");
    }
    if (!eventually([&] { return offsets_of(topic).end == end; })) throw std::runtime_error("no marker has come");
}

std::int64_t RealKafka::committed_offset(const std::string& group, const std::string& topic) const {
    const kafka::Handle reader = kafka::make_lone_reader({{"group.id", name(group)}}, settings());
    const kafka::Partitions first = first_partition_of(name(topic));
    return rd_kafka_committed(reader.get(), first.get(), kafka_patience_ms) == 0 ? first->elems->offset : -1;
}

MockKafka::MockKafka(const KafkaTopics& topics)
    : owner_(make_writer_with({})), mock_(rd_kafka_mock_cluster_new(owner_.get(), 1)) {
    brokers_ = rd_kafka_mock_cluster_bootstraps(mock());
    for (const auto& [topic, partitions] : topics) rd_kafka_mock_topic_create(mock(), topic.c_str(), partitions, 1);
}

}  // namespace tandem::support
