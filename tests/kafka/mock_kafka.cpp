#include "kafka/mock_kafka.hpp"

#include <stdexcept>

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

}  // namespace

MockKafka::MockKafka(const std::map<std::string, int>& topics, int brokers)
    : topics_(topics),
      owner_(kafka::make_handle(RD_KAFKA_PRODUCER, kafka::make_config({}, {}, {}))),
      mock_(rd_kafka_mock_cluster_new(owner_.get(), brokers)),
      reader_(kafka::make_handle(
          RD_KAFKA_CONSUMER,
          kafka::make_config({{"fetch.wait.max.ms", "10"}}, kafka::read_settings(this->brokers(), {}), {}))) {
    for (const auto& [name, partitions] : topics) rd_kafka_mock_topic_create(mock(), name.c_str(), partitions, brokers);
}

void MockKafka::write(const std::string& topic, const std::vector<KafkaRecord>& records,
                      const kafka::Settings& more) const {
    kafka::Settings settings = more;
    settings["bootstrap.servers"] = brokers();
    kafka::Writer writer(settings, topic);
    for (const KafkaRecord& record : records) {
        std::vector<kafka::Header> headers;
        headers.reserve(record.headers.size());
        for (const auto& [name, value] : record.headers) headers.push_back({name.c_str(), value});
        while (!writer.write(record.key, record.value, headers)) writer.poll(10);
    }
    while (writer.confirmed() != writer.written()) writer.poll(10);
}

kafka::Offsets MockKafka::offsets_of(const std::string& topic, int partition) const {
    std::int64_t oldest = 0;
    std::int64_t end = 0;
    for (int tries = 0; tries < 3; ++tries) {  // The first may meet a broker that a test has only just brought back.
        if (rd_kafka_query_watermark_offsets(reader_.get(), topic.c_str(), partition, &oldest, &end,
                                             kafka_patience_ms) == 0)
            return {oldest, end};
    }
    throw std::runtime_error("the mock cluster does not answer");
}

std::int64_t MockKafka::count(const std::string& topic) const {
    std::int64_t total = 0;
    for (int partition = 0; partition < topics_.at(topic); ++partition) total += offsets_of(topic, partition).end;
    return total;
}

std::vector<KafkaRecord> MockKafka::read(const std::string& topic) const {
    std::vector<KafkaRecord> records;
    const std::unique_ptr<rd_kafka_topic_t, kafka::Destroyer<rd_kafka_topic_destroy>> handle(
        rd_kafka_topic_new(reader_.get(), topic.c_str(), nullptr));
    for (int partition = 0; partition < topics_.at(topic); ++partition) {
        const std::int64_t end = offsets_of(topic, partition).end;
        rd_kafka_consume_start(handle.get(), partition, 0);
        for (std::int64_t next = 0; next < end; ++next) {
            const kafka::Record record(rd_kafka_consume(handle.get(), partition, kafka_patience_ms));
            if (!record || record->err != 0) throw std::runtime_error("cannot read " + topic);
            records.push_back(copy_of(*record));
        }
        rd_kafka_consume_stop(handle.get(), partition);
    }
    return records;
}

}  // namespace tandem::support
