// Reads a topic as a member of a consumer group, with a thread for each partition that it is given. The group only
// shares out the work: nothing goes wrong if two bridges read one partition.
#include <fmt/format.h>

#include <atomic>
#include <list>
#include <thread>

#include "base/check.hpp"
#include "tools/kafka/batches.hpp"
#include "tools/kafka/bridges.hpp"
#include "tools/kafka/partition_feeder.hpp"
#include "tools/kafka/same_log.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration position_interval = 1s;  // Storing it costs a commit on every shard.
constexpr int poll_ms = 100;
constexpr Duration topic_check_interval = 5s;  // While no record comes.
constexpr Duration time_to_finish_a_batch = 5s;
constexpr Duration ping_interval = 2s;
constexpr Duration longest_silence = 15s;  // Of the cluster. Any failover is over long before.

// Another bridge may still reach the cluster, and gets this one's partitions only if it leaves the group.
struct OutOfTouch {};

class GroupMember {
public:
    GroupMember(const InOptions& options, const std::string& group, RefusedTopic& refused)
        : options_(options), refused_(refused) {
        // A full queue stops librdkafka's fetching for a whole second, so its limit is in bytes alone.
        const Settings usual{{"group.id", group},
                             {"session.timeout.ms", "6000"},
                             {"heartbeat.interval.ms", "1000"},
                             {"queued.min.messages", "10000000"},
                             {"fetch.wait.max.ms", "100"},
                             {"check.crcs", "true"},
                             {"topic.metadata.refresh.interval.ms", "10000"}};
        const Settings required{
            {"auto.offset.reset", "error"}, {"enable.auto.offset.store", "false"}, {"group.protocol", "classic"}};
        Config config = make_config(usual, options.settings, required);
        // A reader must know when it has caught up, whatever the file of settings says.
        rd_kafka_conf_set(config.get(), "enable.partition.eof", "true", nullptr, 0);
        rd_kafka_conf_set_opaque(config.get(), this);
        rd_kafka_conf_set_rebalance_cb(config.get(), on_rebalance);
        handle_ = make_handle(RD_KAFKA_CONSUMER, std::move(config));
        rd_kafka_poll_set_consumer(handle_.get());
        const Partitions topics(rd_kafka_topic_partition_list_new(1));
        rd_kafka_topic_partition_list_add(topics.get(), options.topic.c_str(), RD_KAFKA_PARTITION_UA);
        if (const rd_kafka_resp_err_t error = rd_kafka_subscribe(handle_.get(), topics.get()))
            throw std::runtime_error(fmt::format("cannot subscribe to {}: {}", options.topic, rd_kafka_err2str(error)));
    }
    GroupMember(const GroupMember&) = delete;
    GroupMember& operator=(const GroupMember&) = delete;
    ~GroupMember() {
        has_ended_ = true;
        readers_.clear();
        rd_kafka_consumer_close(handle_.get());
    }

    // Throws the first failure of any partition.
    void run() {
        PatientClient client(options_.cluster, 0, [this] { return is_interrupted() || has_ended_; });
        // On its own thread, since this one waits for the cluster whenever it is given partitions.
        const std::jthread watcher([this] { guarded([this] { watch_cluster(); }); });
        guarded([&] {
            while (!is_interrupted() && !has_ended_) {
                same_topic_.check(topic_check_interval, client);
                if (const Record news{rd_kafka_consumer_poll(handle_.get(), poll_ms)}) check_news(*news);
            }
        });
        has_ended_ = true;
        const std::lock_guard lock(mutex_);
        if (failure_) std::rethrow_exception(failure_);
    }

private:
    struct Reader {
        std::int32_t partition = 0;
        Queue queue;
        bool has_caught_up = false;
        std::int64_t end = 0;  // Where it last found the partition's end, unless a record has come since.
        std::jthread thread;
    };

    static void on_rebalance(rd_kafka_t* handle, rd_kafka_resp_err_t event, rd_kafka_topic_partition_list_t* list,
                             void* member) {
        GroupMember& self = *static_cast<GroupMember*>(member);
        const std::span partitions(list->elems, static_cast<std::size_t>(list->cnt));
        const bool is_given = event == RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS;
        self.guarded([&] { is_given ? self.start_readers(partitions) : self.stop_readers(partitions); });
        if (is_given && self.has_ended_) list->cnt = 0;                    // Some may have no offset.
        const char* const protocol = rd_kafka_rebalance_protocol(handle);  // Null once it is leaving the group.
        if (protocol == nullptr || std::string_view(protocol) != "COOPERATIVE") {
            rd_kafka_assign(handle, is_given ? list : nullptr);
        } else if (auto* error =
                       (is_given ? rd_kafka_incremental_assign : rd_kafka_incremental_unassign)(handle, list)) {
            rd_kafka_error_destroy(error);
        }
        list->cnt = static_cast<int>(partitions.size());
    }

    void guarded(const auto& work) {
        try {
            work();
        } catch (const Stopped&) {
            has_ended_ = has_ended_ || is_interrupted();
        } catch (...) {
            const std::lock_guard lock(mutex_);
            if (!failure_) failure_ = std::current_exception();
            has_ended_ = true;
        }
    }

    // Ends by throwing OutOfTouch or Stopped.
    void watch_cluster() {
        PatientClient client(options_.cluster, 0, [this] { return is_interrupted() || has_ended_; });
        for (Instant answered_at = steady_now(); steady_now() < answered_at + longest_silence;) {
            for (const Instant due = steady_now() + ping_interval; steady_now() < due;) client.pause(50ms);
            if (client.try_to_call({.target = "/v1/ping"})) answered_at = steady_now();
        }
        throw OutOfTouch();
    }

    // librdkafka gets over these errors by itself.
    void check_news(const rd_kafka_message_t& news) const {
        const std::string text =
            news.err == RD_KAFKA_RESP_ERR_NO_ERROR ? "a record came out of turn" : rd_kafka_message_errstr(&news);
        switch (news.err) {
            case RD_KAFKA_RESP_ERR__TRANSPORT:
            case RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN:
            case RD_KAFKA_RESP_ERR__RESOLVE:
            case RD_KAFKA_RESP_ERR__TIMED_OUT:
            case RD_KAFKA_RESP_ERR__MAX_POLL_EXCEEDED:
            case RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART:
                return log("Kafka: {}", text);
            case RD_KAFKA_RESP_ERR__PARTITION_EOF:
                return;
            default:  // After some of these, such as a failed checksum, it would go on past records.
                throw KafkaError(cause_of(news), fmt::format("cannot read partition {} of {} at offset {}: {}",
                                                             news.partition, options_.topic, news.offset, text));
        }
    }

    [[nodiscard]] rd_kafka_resp_err_t cause_of(const rd_kafka_message_t& news) const {
        return news.err == RD_KAFKA_RESP_ERR__FATAL ? rd_kafka_fatal_error(handle_.get(), nullptr, 0) : news.err;
    }

    [[nodiscard]] std::vector<Offsets> offsets_of_all(const PatientClient& client) const {
        const std::int32_t count = describe_topic(finder_.handle(), options_.topic, client).partitions;
        std::vector<Offsets> all;
        while (std::ssize(all) < count)
            all.push_back(finder_.offsets_of(static_cast<std::int32_t>(all.size()), client));
        return all;
    }

    [[nodiscard]] std::int64_t first_offset(std::int32_t partition, std::uint64_t position,
                                            PatientClient& client) const {
        SameLog same_log(options_, partition, finder_, client);
        same_log.check();
        const auto [oldest, end] = finder_.offsets_of(partition, client);
        const auto offset = static_cast<std::int64_t>(position);
        if (offset > end) {
            throw std::runtime_error(fmt::format(
                "the cluster has had partition {} of {} up to offset {}, but that ends at {}. If the topic has been "
                "made anew, give another --name",
                partition, options_.topic, offset, end));
        }
        if (offset >= oldest) return offset;
        if (same_log.has_no_record_between(offset, oldest)) return oldest;
        accept_gap(options_, fmt::format("Kafka no longer has the offsets {} to {} of partition {} of {}", offset,
                                         oldest - 1, partition, options_.topic));
        return oldest;
    }

    [[nodiscard]] PositionRead start_of(std::int32_t partition, PatientClient& client) const {
        const std::string producer = producer_of(options_, partition);
        PositionRead start = read_position_and_timeline(client, producer);
        const std::uint64_t first = first_offset_of_destination(options_, partition, client);
        if (start.position >= first) return start;
        accept_gap(
            options_,
            fmt::format("A shard has lost the offsets {} to {} of partition {} of {}, which the other shards have had "
                        "under another --to",
                        start.position, first - 1, partition, options_.topic));
        raise_position(client, producer, std::exchange(start.position, first), first, start.timeline);
        return start;
    }

    void start_readers(std::span<rd_kafka_topic_partition_t> partitions) {
        const auto must_end = [this] { return is_interrupted() || has_ended_; };
        if (PatientClient client(options_.cluster, 0, must_end); !partitions.empty()) {
            same_topic_.check({}, client);
            begin_name(options_, client, [&] { return offsets_of_all(client); });
        }
        for (rd_kafka_topic_partition_t& given : partitions) {
            TANDEM_CHECK(std::ranges::count(readers_, given.partition, &Reader::partition) == 0);
            // At its reader's box, since the boxes may be of two clusters after a recovery.
            PatientClient client(options_.cluster, static_cast<std::size_t>(given.partition), must_end);
            client.pause({});
            const PositionRead start = start_of(given.partition, client);
            given.offset = first_offset(given.partition, start.position, client);
            Reader& reader = readers_.emplace_back(
                given.partition, Queue(rd_kafka_queue_get_partition(handle_.get(), given.topic, given.partition)));
            rd_kafka_queue_forward(reader.queue.get(), nullptr);
            reader.thread = std::jthread([this, &reader, start](const std::stop_token& stop) {
                guarded([&] { read_partition(reader, start, stop); });
            });
            log("Reading partition {} of {} from offset {}.", given.partition, options_.topic, start.position);
        }
    }

    void stop_readers(std::span<const rd_kafka_topic_partition_t> partitions) {
        const auto is_taken = [&](const Reader& reader) {
            return std::ranges::count(partitions, reader.partition, &rd_kafka_topic_partition_t::partition) != 0;
        };
        for (Reader& reader : readers_) {
            if (is_taken(reader)) reader.thread.request_stop();
        }
        readers_.remove_if(is_taken);
    }

    // Waits only for the first. An error ends the bridge's turn in the group, and the records before it are still good.
    [[nodiscard]] std::vector<Record> take_records(Reader& reader) {
        std::vector<Record> records;
        guarded([&] {
            for (int wait_ms = poll_ms; records.size() < most_batch_lines; wait_ms = 0) {
                Record record(rd_kafka_consume_queue(reader.queue.get(), wait_ms));
                if (!record) break;
                const bool is_at_end = record->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
                reader.has_caught_up |= is_at_end;
                reader.end = is_at_end ? record->offset : 0;
                record->err == RD_KAFKA_RESP_ERR_NO_ERROR ? records.push_back(std::move(record)) : check_news(*record);
            }
        });
        return records;
    }

    // It ends between two batches, with its position stored, unless the cluster takes too long over that.
    void read_partition(Reader& reader, const PositionRead& start, const std::stop_token& stop) {
        const auto must_end = [&] { return stop.stop_requested() || is_interrupted() || has_ended_; };
        PatientClient client(options_.cluster, static_cast<std::size_t>(reader.partition),
                             after_grace(time_to_finish_a_batch, must_end));
        PartitionClaim claim(options_, reader.partition, start, client);
        SameLog same_log(options_, reader.partition, finder_, client);
        RefusalQueue queue(options_, reader.partition, start.history, client, refused_, finder_);
        queue.open(/*may_lack_some=*/claim.was_left_open());
        PartitionFeeder feeder(options_, reader.partition, start, client, refused_, queue);
        std::uint64_t shown = 0;
        const auto store_position = [&] {
            feeder.store_position();
            if (reader.has_caught_up) queue.note_caught_up();
            // Markers of transactions, and aborted records, may lie between the two.
            const std::uint64_t passed = std::max(feeder.position(), static_cast<std::uint64_t>(reader.end));
            if (passed <= shown) return;
            if (passed > feeder.position()) same_log.note_no_record_before(reader.end);
            show_position(reader, shown = passed);
        };
        for (Instant stored_at; !must_end();) {
            const std::vector<Record> records = take_records(reader);
            if (!records.empty()) same_topic_.check(SameTopic::shortest_remaking, client);
            for (std::span left(records); !left.empty();) {
                const std::span<const Record> sent =
                    same_log.prepare_to_send(left, same_topic_.has_id(), feeder.position() != 0);
                feeder.feed(sent);
                left = left.subspan(sent.size());
            }
            if (steady_now() - stored_at < position_interval) continue;
            stored_at = steady_now();
            store_position();
            same_log.check_while_idle();
        }
        store_position();
        same_log.hand_over();
        claim.give_up(reader.has_caught_up);
    }

    // For tools that watch a group's lag. The bridge never reads it.
    void show_position(const Reader& reader, std::uint64_t position) const {
        const Partitions offsets(rd_kafka_topic_partition_list_new(1));
        rd_kafka_topic_partition_list_add(offsets.get(), options_.topic.c_str(), reader.partition)->offset =
            static_cast<std::int64_t>(position);
        rd_kafka_offsets_store(handle_.get(), offsets.get());
    }

    const InOptions& options_;
    RefusedTopic& refused_;
    std::atomic<bool> has_ended_ = false;
    std::mutex mutex_;
    std::exception_ptr failure_;
    RecordFinder finder_{options_.settings, options_.topic};
    SameTopic same_topic_{options_, finder_};
    Handle handle_;
    std::list<Reader> readers_;
};

}  // namespace

void bridge_in(const InOptions& options) {
    RefusedTopic refused(options);
    PatientClient client(options.cluster, 0, is_interrupted);
    check_destination(options, client);
    require_first_reader_or_name(options, client);
    start_again_after_passing_errors([&] {
        try {
            GroupMember(options, group_of(options, client), refused).run();
        } catch (const OutOfTouch&) {
            log("The bridge has left its group, and joins again once it reaches the cluster.");
        } catch (const WentBack&) {
            log("The cluster has gone back, so the bridge reads again from its positions.");
        }
    });
}

}  // namespace tandem::kafka
