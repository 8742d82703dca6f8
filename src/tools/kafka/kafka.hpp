// librdkafka's objects with owners, its settings, and a writer that says how far Kafka has its records.
#pragma once

#include <rdkafka.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

#include "tools/kafka/running.hpp"

namespace tandem::kafka {

template <auto Destroy>
struct Destroyer {
    void operator()(auto* object) const { Destroy(object); }
};
using Config = std::unique_ptr<rd_kafka_conf_t, Destroyer<rd_kafka_conf_destroy>>;
using Error = std::unique_ptr<rd_kafka_error_t, Destroyer<rd_kafka_error_destroy>>;
using Handle = std::unique_ptr<rd_kafka_t, Destroyer<rd_kafka_destroy>>;
using Queue = std::unique_ptr<rd_kafka_queue_t, Destroyer<rd_kafka_queue_destroy>>;
using Record = std::unique_ptr<rd_kafka_message_t, Destroyer<rd_kafka_message_destroy>>;
using Topic = std::unique_ptr<rd_kafka_topic_t, Destroyer<rd_kafka_topic_destroy>>;
using Partitions = std::unique_ptr<rd_kafka_topic_partition_list_t, Destroyer<rd_kafka_topic_partition_list_destroy>>;

using Settings = std::map<std::string, std::string>;

// The file has lines of NAME=VALUE, and may be empty. Throws std::runtime_error, and never quotes a value.
Settings read_settings(const std::string& brokers, const std::filesystem::path& file);
// The user's `given` settings override the `usual` ones. They are refused if they differ from the `required`.
Config make_config(const Settings& usual, const Settings& given, const Settings& required);
Handle make_handle(rd_kafka_type_t type, Config config);
// Outside any group. It is told when it has reached a partition's end, and when Kafka lacks its offset.
Handle make_lone_reader(Settings usual, Settings given);
Topic make_topic(const Handle& handle, const std::string& name);

std::string_view key_of(const rd_kafka_message_t& record);
std::string_view value_of(const rd_kafka_message_t& record);

// librdkafka does not go on soundly after it, so the reader or writer must be replaced.
struct KafkaError : std::runtime_error {
    KafkaError(rd_kafka_resp_err_t error, const std::string& text) : std::runtime_error(text), code(error) {}

    [[nodiscard]] bool is_about_size() const;
    // Another writer has taken the transactional id, or the transaction has timed out.
    [[nodiscard]] bool is_fenced() const;
    // Whether it is about a record, a right or a setting, and so would meet the next reader or writer too.
    [[nodiscard]] bool lasts() const;

    rd_kafka_resp_err_t code;
};

// Returns once the program is interrupted. Until then it runs `work` again each time that ends, unless it throws
// something else than a KafkaError that does not last.
void start_again_after_passing_errors(const std::function<void()>& work);

// Asks again through any outage, which it logs. `ask` must return within seconds. Throws a KafkaError that lasts, which
// says that the bridge cannot do `what`, or what the client's `pause` does.
void ask_until_answered(const Handle& handle, std::string_view what, const PatientClient& client,
                        const std::function<rd_kafka_resp_err_t()>& ask);

struct Header {
    const char* name;
    std::string_view value;
};

inline constexpr std::chrono::milliseconds usual_transaction_timeout{30'000};

// Writes to one topic, in order for each key, and waits through outages. For one thread at a time.
class Writer {
public:
    // With a transactional id, it writes only within transactions, and gives up when one times out.
    Writer(const Settings& given, const std::string& topic, const std::string& transactional_id = {});
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer() = default;

    // False, with nothing written, if too many wait or it has failed: poll, and try again unless it has. It keeps the
    // headers of `original`, if any.
    [[nodiscard]] bool write(std::string_view key, std::string_view value, std::span<const Header> headers,
                             const rd_kafka_message_t* original = nullptr,
                             std::int32_t partition = RD_KAFKA_PARTITION_UA);
    void poll(int wait_ms);
    [[nodiscard]] const Handle& handle() const { return handle_; }
    // It writes nothing more after one. Until it is idle, a failure that lasts may replace one that does not.
    [[nodiscard]] const std::optional<KafkaError>& failure() const { return failure_; }
    // Kafka has answered for each record.
    [[nodiscard]] bool is_idle() const { return unanswered_ == 0; }

    [[nodiscard]] std::uint64_t written() const { return confirmed_ + is_confirmed_.size(); }
    // So many of the first records are on all of their partitions' in-sync replicas.
    [[nodiscard]] std::uint64_t confirmed() const { return confirmed_; }

private:
    static void on_delivery(rd_kafka_t* handle, const rd_kafka_message_t* record, void* writer);
    void fail(std::string_view key, rd_kafka_resp_err_t error);

    std::string topic_name_;
    std::uint64_t confirmed_ = 0;
    std::deque<bool> is_confirmed_;  // Of the later ones. Each record points to its place, which a deque never moves.
    std::size_t unanswered_ = 0;
    std::optional<KafkaError> failure_;
    Handle handle_;
    Topic topic_;
};

}  // namespace tandem::kafka
