#include "tools/kafka/record_finder.hpp"

namespace tandem::kafka {

RecordFinder::RecordFinder(const Settings& settings, const std::string& topic)
    : handle_(make_lone_reader({{"queued.min.messages", "1"}, {"max.partition.fetch.bytes", "65536"}}, settings)),
      topic_(rd_kafka_topic_new(handle_.get(), topic.c_str(), nullptr)) {
    if (!topic_) throw std::runtime_error(fmt::format("{:?} cannot be the name of a topic", topic));
}

Record RecordFinder::find(std::int32_t partition, std::int64_t offset, const PatientClient& client) const {
    std::vector<Record> found = find_from(partition, offset, offset, client);
    return found.empty() ? nullptr : std::move(found.front());
}

std::vector<Record> RecordFinder::find_from(std::int32_t partition, std::int64_t offset, std::int64_t last,
                                            const PatientClient& client) const {
    constexpr std::size_t most_records = 4000;
    const auto failure = [&](rd_kafka_resp_err_t code) {
        return KafkaError(code, fmt::format("cannot read partition {} of {} at offset {}: {}", partition,
                                            rd_kafka_topic_name(topic_.get()), offset, rd_kafka_err2str(code)));
    };
    if (rd_kafka_consume_start(topic_.get(), partition, offset) != 0) throw failure(rd_kafka_last_error());
    const auto stop = [partition](rd_kafka_topic_t* topic) { rd_kafka_consume_stop(topic, partition); };
    const std::unique_ptr<rd_kafka_topic_t, decltype(stop)> reading(topic_.get(), stop);
    Record record;
    for (;; client.pause({})) {
        rd_kafka_poll(handle_.get(), 0);  // Or news of lost connections would pile up.
        record.reset(rd_kafka_consume(topic_.get(), partition, 100));
        if (record) break;
    }
    if (record->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) return {};
    if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR) throw failure(record->err);
    std::vector<Record> found;
    while (record && record->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
        found.push_back(std::move(record));
        if (found.back()->offset >= last || found.size() == most_records) break;
        record = Record(rd_kafka_consume(topic_.get(), partition, 0));
    }
    return found;
}

}  // namespace tandem::kafka
