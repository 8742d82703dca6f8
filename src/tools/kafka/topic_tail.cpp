#include "tools/kafka/topic_tail.hpp"

#include "client/rest/stream_id.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {
namespace {

namespace stream_id = rest::stream_id;

constexpr Duration time_to_read_tails = std::chrono::seconds(5);
constexpr std::size_t most_written_ids = 1'000'000;
constexpr std::size_t bytes_of_a_long_reading = 10'000'000;
constexpr std::size_t bytes_around_a_record = 100;
constexpr std::int64_t first_depth = 4000;

// Empty if the record has none.
std::string_view header_of(const rd_kafka_message_t& record, const char* name) {
    rd_kafka_headers_t* headers = nullptr;
    const void* value = nullptr;
    std::size_t size = 0;
    if (rd_kafka_message_headers(&record, &headers) != RD_KAFKA_RESP_ERR_NO_ERROR ||
        rd_kafka_header_get_last(headers, name, &value, &size) != RD_KAFKA_RESP_ERR_NO_ERROR)
        return {};
    return {static_cast<const char*>(value), size};
}

class TailReader {
public:
    TailReader(const OutOptions& options, std::string_view whole_id, WrittenIds& ids)
        : options_(options),
          first_id_(stream_id::place_in(whole_id)),
          cluster_(stream_id::cluster_in(whole_id)),
          ids_(ids) {}

    // Reads so many records of each partition. False if some partition may have more of the ids before those.
    bool read(std::int64_t depth) {
        const Handle handle = make_lone_reader({}, options_.settings);
        const Topic topic(rd_kafka_topic_new(handle.get(), options_.topic.c_str(), nullptr));
        const Queue queue(rd_kafka_queue_new(handle.get()));
        int count = 0;
        require(count_partitions(handle, topic, milliseconds_left(), count));
        std::vector<Tail> tails(static_cast<std::size_t>(count));
        for (int partition = 0; partition < count; ++partition)
            rd_kafka_consume_start_queue(topic.get(), partition, RD_KAFKA_OFFSET_TAIL(depth), queue.get());
        const rd_kafka_resp_err_t error = read_to_ends(queue, tails);
        for (int partition = 0; partition < count; ++partition) rd_kafka_consume_stop(topic.get(), partition);
        require(error);
        return std::ranges::all_of(
            tails, [&](const Tail& tail) { return tail.begins_earlier.value_or(false) || tail.records < depth / 2; });
    }

private:
    struct Tail {
        std::int64_t records = 0;
        std::optional<bool> begins_earlier;  // Whether its first record from this source precedes the ids.
        bool has_ended = false;
    };

    void require(rd_kafka_resp_err_t error) {
        const bool is_late = error == RD_KAFKA_RESP_ERR__TIMED_OUT || error == RD_KAFKA_RESP_ERR__TRANSPORT ||
                             error == RD_KAFKA_RESP_ERR_REQUEST_TIMED_OUT ||
                             error == RD_KAFKA_RESP_ERR_NETWORK_EXCEPTION;
        ids_.has_stalled = is_late && bytes_read_ < bytes_of_a_long_reading;
        if (error != RD_KAFKA_RESP_ERR_NO_ERROR) throw KafkaError(error, rd_kafka_err2str(error));
    }

    [[nodiscard]] int milliseconds_left() const {
        return static_cast<int>(std::max<Duration>(limit_ - steady_now(), {}) / std::chrono::milliseconds(1));
    }

    rd_kafka_resp_err_t read_to_ends(const Queue& queue, std::vector<Tail>& tails) {
        for (std::size_t open = tails.size(); open != 0;) {
            if (milliseconds_left() == 0 || is_interrupted()) return RD_KAFKA_RESP_ERR__TIMED_OUT;
            if (ids_.all.size() >= most_written_ids) return RD_KAFKA_RESP_ERR__QUEUE_FULL;
            const Record record(rd_kafka_consume_queue(queue.get(), 100));
            if (!record) continue;
            if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR && record->err != RD_KAFKA_RESP_ERR__PARTITION_EOF)
                return record->err;
            Tail& tail = tails.at(static_cast<std::size_t>(record->partition));
            if (record->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
                open -= std::exchange(tail.has_ended, true) ? 0 : 1;
                continue;
            }
            take(*record, tail);
        }
        return RD_KAFKA_RESP_ERR_NO_ERROR;
    }

    void take(const rd_kafka_message_t& record, Tail& tail) {
        ++tail.records;
        bytes_read_ += record.key_len + record.len + bytes_around_a_record;
        const std::string_view whole_id = header_of(record, id_header);
        const std::string_view id = stream_id::place_in(whole_id);
        const std::string_view cluster = stream_id::cluster_in(whole_id);
        const std::string_view source = header_of(record, source_header);  // A bridge of 0.6.0 named none.
        if (id >= first_id_ && (source.empty() || source == source_))
            ids_.all.insert(std::string(id).append(cluster == cluster_ ? "" : header_of(record, number_header)));
        if (source != source_) return;
        if (!tail.begins_earlier.has_value()) tail.begins_earlier = id < first_id_;
        if (id < first_id_) return;
        // A cluster that has the very record which is sought shares this one's past.
        if (cluster != cluster_ && id != first_id_) {
            ids_.other_clusters.emplace(cluster);
        } else if (id > ids_.latest_of_source) {
            ids_.latest_of_source = id;
        }
    }

    const OutOptions& options_;
    std::string source_ = source_of(options_);
    std::string_view first_id_;
    std::string_view cluster_;
    WrittenIds& ids_;
    std::size_t bytes_read_ = 0;
    Instant limit_ = steady_now() + time_to_read_tails;
};

}  // namespace

std::string source_of(const OutOptions& options) {
    return options.part.empty() ? options.consumer : options.consumer + " " + options.part;
}

WrittenIds find_written_ids(const OutOptions& options, std::string_view whole_id) {
    WrittenIds ids;
    try {
        TailReader reader(options, whole_id, ids);
        for (std::int64_t depth = first_depth; !reader.read(depth);) depth *= 8;
        ids.are_all_read = true;
    } catch (const std::runtime_error& error) {
        log("Cannot read the end of {}, so what a killed bridge wrote last may be written again: {}", options.topic,
            error.what());
    }
    return ids;
}

}  // namespace tandem::kafka
