#include "tools/kafka/record_finder.hpp"

#include <fmt/format.h>

namespace tandem::kafka {

class RecordFinder::Reading {
public:
    Reading(const RecordFinder& finder, std::int32_t partition, std::int64_t offset)
        : handle_(finder.handle_.get()), topic_(finder.topic_.get()), partition_(partition) {
        if (rd_kafka_consume_start(topic_, partition, offset) != 0) fail(rd_kafka_last_error());
    }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() { rd_kafka_consume_stop(topic_, partition_); }

    // The library then asks the leader where that epoch ended, before it fetches.
    void seek(std::int64_t offset, std::int32_t epoch) const {
        const Partitions list(rd_kafka_topic_partition_list_new(1));
        rd_kafka_topic_partition_t& place =
            *rd_kafka_topic_partition_list_add(list.get(), rd_kafka_topic_name(topic_), partition_);
        place.offset = offset;
        rd_kafka_topic_partition_set_leader_epoch(&place, epoch);
        if (const Error error{rd_kafka_seek_partitions(handle_, list.get(), -1)})
            fail(rd_kafka_error_code(error.get()));
        if (place.err != RD_KAFKA_RESP_ERR_NO_ERROR) fail(place.err);
    }

    // A record, or the news that it is at the end or that Kafka lacks the offset.
    [[nodiscard]] Record next(const PatientClient& client) const {
        for (;; client.pause({})) {
            Record record(rd_kafka_consume(topic_, partition_, 100));
            if (!record) {
                rd_kafka_poll(handle_, 0);  // Or news of lost connections would pile up.
                continue;
            }
            if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR && record->err != RD_KAFKA_RESP_ERR__PARTITION_EOF &&
                record->err != RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET)
                fail(record->err);
            return record;
        }
    }

private:
    [[noreturn]] void fail(rd_kafka_resp_err_t code) const {
        throw KafkaError(code, fmt::format("cannot look into partition {} of {}: {}", partition_,
                                           rd_kafka_topic_name(topic_), rd_kafka_err2str(code)));
    }

    rd_kafka_t* handle_;
    rd_kafka_topic_t* topic_;
    std::int32_t partition_;
};

RecordFinder::RecordFinder(const Settings& settings, const std::string& topic)
    : handle_(make_lone_reader(
          {{"queued.min.messages", "1"}, {"fetch.queue.backoff.ms", "1"}, {"max.partition.fetch.bytes", "65536"}},
          settings)),
      topic_(make_topic(handle_, topic)) {}

Offsets RecordFinder::offsets_of(std::int32_t partition, const PatientClient& client) const {
    const auto [oldest, end] = edges_of(partition, client);
    return {oldest.offset, end.offset};
}

LogEdges RecordFinder::edges_of(std::int32_t partition, const PatientClient& client) const {
    const char* const topic = rd_kafka_topic_name(topic_.get());
    LogEdges edges;
    ask_until_answered(handle_, fmt::format("look up partition {} of {}", partition, topic), client, [&] {
        const rd_kafka_resp_err_t error = ask_for_edges(partition, edges);
        if (error != RD_KAFKA_RESP_ERR_NO_ERROR) refresh_leaders(handle_, topic);
        return error;
    });
    return edges;
}

rd_kafka_resp_err_t RecordFinder::ask_for_edges(std::int32_t partition, LogEdges& edges) const {
    constexpr int query_ms = 2000;
    const auto ask = [&](std::int64_t which, LogEdge& edge) {
        const Partitions list(rd_kafka_topic_partition_list_new(1));
        rd_kafka_topic_partition_t& place =
            *rd_kafka_topic_partition_list_add(list.get(), rd_kafka_topic_name(topic_.get()), partition);
        place.offset = which;
        if (const auto error = rd_kafka_offsets_for_times(handle_.get(), list.get(), query_ms)) return error;
        edge = {place.offset, rd_kafka_topic_partition_get_leader_epoch(&place)};
        return place.err;
    };
    if (const auto error = ask(RD_KAFKA_OFFSET_BEGINNING, edges.oldest)) return error;
    return ask(RD_KAFKA_OFFSET_END, edges.end);
}

Record RecordFinder::find(std::int32_t partition, std::int64_t offset, const PatientClient& client) const {
    std::vector<Record> found = find_from(partition, offset, offset, client);
    return found.empty() ? nullptr : std::move(found.front());
}

std::vector<Record> RecordFinder::find_from(std::int32_t partition, std::int64_t first, std::int64_t last,
                                            const PatientClient& client) const {
    constexpr std::size_t most_bytes = std::size_t{16} << 20U;
    const Reading reading(*this, partition, first);
    std::vector<Record> found;
    for (std::size_t bytes = 0; bytes < most_bytes && (found.empty() || found.back()->offset < last);) {
        Record record = reading.next(client);
        if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR || record->offset > last) break;
        bytes += record->len;
        found.push_back(std::move(record));
    }
    return found;
}

std::string RecordFinder::explain_truncation(std::int32_t partition, std::int64_t end, std::int32_t epoch,
                                             const PatientClient& client) const {
    const Reading reading(*this, partition, end);
    reading.seek(end, epoch);
    const Record news = reading.next(client);
    return news->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET ? rd_kafka_message_errstr(news.get()) : "";
}

}  // namespace tandem::kafka
