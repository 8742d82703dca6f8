#include "tools/kafka/record_finder.hpp"

namespace tandem::kafka {

RecordFinder::RecordFinder(const Settings& settings, const std::string& topic)
    : handle_(make_lone_reader({{"queued.min.messages", "1"}, {"max.partition.fetch.bytes", "65536"}}, settings)),
      topic_(rd_kafka_topic_new(handle_.get(), topic.c_str(), nullptr)) {
    if (!topic_) throw std::runtime_error(fmt::format("{:?} cannot be the name of a topic", topic));
}

Record RecordFinder::find(std::int32_t partition, std::int64_t offset, const PatientClient& client) const {
    const auto failure = [&](rd_kafka_resp_err_t code) {
        return KafkaError(code, fmt::format("cannot read partition {} of {} at offset {}: {}", partition,
                                            rd_kafka_topic_name(topic_.get()), offset, rd_kafka_err2str(code)));
    };
    if (rd_kafka_consume_start(topic_.get(), partition, offset) != 0) throw failure(rd_kafka_last_error());
    const auto stop = [partition](rd_kafka_topic_t* topic) { rd_kafka_consume_stop(topic, partition); };
    const std::unique_ptr<rd_kafka_topic_t, decltype(stop)> reading(topic_.get(), stop);
    for (;; client.pause({})) {
        rd_kafka_poll(handle_.get(), 0);  // Or news of lost connections would pile up.
        Record record(rd_kafka_consume(topic_.get(), partition, 100));
        if (!record) continue;
        if (record->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) return nullptr;
        if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR) throw failure(record->err);
        return record;
    }
}

}  // namespace tandem::kafka
