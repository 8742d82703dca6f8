// Writes a consumer's records to a topic in transactions, and acknowledges each only once it is committed. Kafka fences
// every writer but the latest, and each goes on from the last commit, so a reader of committed records gets each once.
#include <fmt/format.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <future>
#include <random>

#include "client/rest/output_reader.hpp"
#include "module/schema/json_reader.hpp"
#include "tools/kafka/avro_values.hpp"
#include "tools/kafka/fenced_writer.hpp"
#include "tools/kafka/progress.hpp"
#include "tools/kafka/transaction_size.hpp"
#include "tools/kafka/writing_mark.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration commit_interval = 100ms;           // The first records after a lull are committed at once.
constexpr Duration acknowledgement_interval = 100ms;  // Each costs a commit on every shard.
constexpr Duration note_renewal_interval = 1h;        // Kafka forgets the offsets of an idle group.
constexpr Duration time_to_settle = 10s;
constexpr Duration shortest_standing_by = 5s;
constexpr Duration longest_standing_by = 1min;

// Empty for a record that the cluster cannot write as JSON.
std::string type_in(std::string_view json) {
    return json == "null" ? "" : std::string(schema::JsonReader(json, 1).string());
}

using Partitioner = decltype(&rd_kafka_msg_partitioner_murmur2);

// A key is never empty, so each of the library's partitioners is as good as its "_random" twin.
Partitioner partitioner_in(const Settings& settings) {
    const auto given = settings.find("partitioner");
    if (given == settings.end() || given->second.starts_with("murmur2")) return rd_kafka_msg_partitioner_murmur2;
    if (given->second.starts_with("consistent")) return rd_kafka_msg_partitioner_consistent;
    if (given->second.starts_with("fnv1a")) return rd_kafka_msg_partitioner_fnv1a;
    throw std::runtime_error(fmt::format(
        "the setting partitioner cannot be {}, or a process's records would lose their order", given->second));
}

rest::OutputReader read_from_acknowledgement(const OutOptions& options) {
    std::string target = consumer_target(options, "output", options.part);
    if (!options.registry.url.empty()) target += "encoded=true&";
    if (options.names_enumerators) target += "enum_names=true&";
    return {starting_at(options.cluster, std::strtoul(options.part.c_str(), nullptr, 10)),
            {.target = target, .keeps_to_history = true}};
}

// Unless it may wait, it gives only an event that has already been received.
std::optional<rest::Event> next_event(rest::OutputReader& reader, bool may_wait = true) {
    const bool was_in_trouble = !reader.trouble().empty();
    std::optional<rest::Event> event = reader.next(may_wait ? 5ms : 0ms);
    if (!was_in_trouble && !reader.trouble().empty()) log("Waiting for the cluster: {}", reader.trouble());
    return event;
}

// For a bridge that only looks at the stream. That of a part ends when the writer acknowledges what it has yet to give.
std::optional<rest::Event> watch_next_event(const OutOptions& options, rest::OutputReader& reader) {
    try {
        return next_event(reader);
    } catch (const rest::LeftBehind&) {
        reader = read_from_acknowledgement(options);
        return std::nullopt;
    }
}

std::string find_any_id(const OutOptions& options, PatientClient& client) {
    rest::OutputReader reader = read_from_acknowledgement(options);
    for (; reader.last_id().empty(); client.pause({})) watch_next_event(options, reader);
    return reader.last_id();
}

// Returns once a record has waited for so long and no bridge has written it.
void stand_by(const OutOptions& options, Progress& progress, Duration patience, PatientClient& client) {
    progress.read_notes();
    for (std::string waiting; waiting.empty() || progress.is_written(waiting);) {
        waiting.clear();
        for (rest::OutputReader reader = read_from_acknowledgement(options); waiting.empty(); client.pause({})) {
            const std::optional<rest::Event> event = watch_next_event(options, reader);
            if (event && event->name.empty() && !progress.is_written(event->whole_id)) waiting = event->whole_id;
        }
        // Two bridges that have fenced each other must not both come back at once.
        const Duration jitter = std::random_device()() % 1000 * 1ms;
        for (const Instant end = steady_now() + patience + jitter; steady_now() < end;) client.pause(100ms);
        progress.read_notes();
    }
}

std::int64_t number_in(const Settings& settings, const std::string& name, std::int64_t usual) {
    const auto given = settings.find(name);
    return given == settings.end() ? usual : std::stoll(given->second);
}

// Kafka refuses a batch for its size as it does a record. So batches shrink until they fit, and a record that is larger
// than a batch has a transaction to itself, so that it alone is left if it does not.
struct Batching {
    explicit Batching(const Settings& settings)
        : most_bytes(number_in(settings, "batch.size", 1'000'000)),
          transactions(1ms * number_in(settings, "transaction.timeout.ms", usual_transaction_timeout.count())) {}

    std::size_t most_bytes;
    TransactionSize transactions;
    std::size_t records_in_transaction = 0;
    std::size_t bytes_in_transaction = 0;
};

// One term as the writer, from fencing the earlier ones until it is stopped or Kafka fails it.
class ConsumerWriter {
public:
    // It clears `may_add_partitions` once it has, since the operator's word does not cover the topic's next growth.
    ConsumerWriter(const OutOptions& options, Progress& progress, Batching& batching, bool& may_add_partitions)
        : options_(options), progress_(progress), batching_(batching), may_add_partitions_(may_add_partitions) {}

    // Throws KafkaError, or Stopped if Kafka takes too long over the last commit.
    void run() {
        if (!options_.registry.url.empty()) avro_.emplace(options_, kafka_waits_);
        take_over();
        mark_writing();
        try {
            write_until_stopped();
            if (is_interrupted()) mark_.clear();
        } catch (const rest::LeftBehind&) {
            commit();  // A successor fences before it acknowledges. If this succeeds, the other reader is no bridge.
            throw;
        }
    }

private:
    void write_until_stopped() {
        rest::OutputReader reader = read_from_acknowledgement(options_);
        log("Writing the records of {} to {}.", options_.consumer, options_.topic);
        while (!is_interrupted()) {
            const bool is_due = steady_now() >= committed_at_ + (has_news() ? commit_interval : note_renewal_interval);
            const std::optional<rest::Event> event = next_event(reader, /*may_wait=*/!is_due);
            if (event && !progress_.has_same_issuer(event->whole_id)) {
                log("The consumer has been restored or made anew, so the bridge starts again.");
                break;
            }
            if (event) take(*event);
            const bool is_full = batching_.bytes_in_transaction >= batching_.transactions.most_bytes();
            if (is_full || (!event && is_due)) commit();
            if (steady_now() >= next_acknowledgement_) acknowledge();
            if (!has_news()) mark_writing();
        }
        if (has_news()) commit();
        if (acknowledging_.valid()) acknowledging_.get();
        acknowledge();
        if (acknowledging_.valid()) acknowledging_.get();
    }

    [[nodiscard]] Settings with_batch_size() const {
        Settings settings = options_.settings;
        settings["batch.size"] = std::to_string(batching_.most_bytes);
        return settings;
    }

    // This comes before any commit, since the next bridge would take that for a note.
    void require_nothing_to_repeat() {
        if (options_.accepts_repeats || fetch_consumer(options_, kafka_waits_).at("records") == 0) return;
        throw std::runtime_error(
            fmt::format("Kafka has forgotten the group {}, and its last bridge did not stop in good order. The first "
                        "of the records "
                        "that wait may be in {} already. To write them all the same, give --accept-repeats",
                        progress_.own_name(), options_.topic));
    }

    void take_over() {
        note_ = progress_.read_own_note();
        if (mark_.was_set() && !note_.exists) require_nothing_to_repeat();
        // Of two bridges whose parts overlap, at least one then finds the other's group.
        commit();
        progress_.read_notes([&](const std::string& name) {
            const FencedWriter fence(options_.settings, options_.topic, name, kafka_waits_);
        });
        if (!progress_.has_notes()) {
            log("Kafka has no note of how far this consumer is in {}, or only notes of another history. If a bridge "
                "has written records and did not acknowledge them, they are written again.",
                options_.topic);
        }
        const std::int32_t all = progress_.count_partitions();
        const std::int32_t earlier = progress_.most_partitions_in_notes(note_);
        note_.partitions = earlier == 0 || may_add_partitions_ ? all : std::min(all, earlier);
        if (earlier != 0 && note_.partitions != earlier) commit();
        may_add_partitions_ = false;
        if (note_.partitions == all) return;
        log("{} has grown to {} partitions. The bridge keeps to the first {}, so that no record overtakes an earlier "
            "one "
            "of its process. Once the readers have caught up, start it with --use-added-partitions.",
            options_.topic, all, note_.partitions);
    }

    void take(const rest::Event& event) {
        if (event.name == "reset") return log("The cluster has been restored or recovered. Numbers may come again.");
        if (!event.name.empty()) return log("Another reader of {} has acknowledged some records.", options_.consumer);
        const bool is_large = !progress_.is_written(event.whole_id) && write(event);
        latest_id_ = event.whole_id;
        if (is_large) commit();
    }

    // Returns whether it must have its transaction to itself.
    bool write(const rest::Event& event) {
        std::string_view body;
        std::string message;
        running_.clear();
        bool is_perhaps_repeated = progress_.is_perhaps_written(event.whole_id);
        std::array<Header, 6> headers{{{"tandem-number"},
                                       {"tandem-plain-id"},
                                       {"tandem-type"},
                                       {"tandem-id", event.whole_id},
                                       {"tandem-source", source_},
                                       {"tandem-perhaps-repeated", "true"}}};
        schema::JsonReader json(event.data, event.data.size());
        json.object([&](std::string_view key) {
            if (key == "process") return static_cast<void>(process_ = json.string());
            if (key == "type") return static_cast<void>(headers[2].value = type_ = type_in(json.skip()));
            if (key == "encoded")
                return static_cast<void>(boost::algorithm::unhex(json.string(), std::back_inserter(message)));
            if (key == "module") return static_cast<void>(running_ = json.string());
            if (key == "detail")
                return log("Record {} of {} goes without its body: {}", headers[0].value, process_, json.string());
            if (key == "number") return static_cast<void>(headers[0].value = headers[1].value = json.number());
            if (key == "plain_id") return static_cast<void>(headers[1].value = json.number());
            is_perhaps_repeated |= key == "perhaps_repeated";
            const bool is_body = key == "body";
            const std::string_view value = json.skip();
            if (is_body) body = value;
        });
        std::string_view key = process_;
        if (key.size() > options_.key_prefix.size() && key.starts_with(options_.key_prefix))
            key.remove_prefix(options_.key_prefix.size());
        if (avro_) {
            const AvroValues::Value value = avro_->encode(message, running_);
            headers[2].value = value.type;
            body = value.bytes;
        }
        const bool is_large =
            key.size() + headers[2].value.size() + body.size() + bytes_beside_data >= batching_.most_bytes;
        if (is_large && has_news()) commit();
        if (batching_.records_in_transaction++ == 0) began_at_ = steady_now();
        batching_.bytes_in_transaction += event.whole_id.size() + key.size() + body.size();
        writer_.write(partitioner_(nullptr, key.data(), key.size(), note_.partitions, nullptr, nullptr), key, body,
                      std::span(headers).first(is_perhaps_repeated ? 6 : 5));
        return is_large;
    }

    [[nodiscard]] bool has_news() const { return !latest_id_.empty(); }

    void commit() {
        if (has_news()) note_.last_id = latest_id_;
        writer_.commit(note_.text());
        if (has_news()) unacknowledged_id_ = std::exchange(latest_id_, {});
        batching_.records_in_transaction = 0;
        committed_at_ = steady_now();
        if (const std::size_t bytes = std::exchange(batching_.bytes_in_transaction, 0); bytes != 0)
            batching_.transactions.note_commit(bytes, committed_at_ - began_at_);
    }

    // A mock of Kafka keeps no note, and so forgets none.
    void mark_writing() {
        if (progress_.has_own_note()) mark_.try_to_set();
    }

    // In the background, and one at a time.
    void acknowledge() {
        if (acknowledging_.valid() && acknowledging_.wait_for(0s) == std::future_status::ready) acknowledging_.get();
        if (acknowledging_.valid() || unacknowledged_id_.empty()) return;
        next_acknowledgement_ = steady_now() + acknowledgement_interval;
        acknowledging_ = std::async(std::launch::async, [this, id = std::exchange(unacknowledged_id_, {})] {
            acknowledger_.ask(acknowledgement(options_, options_.part, id));
        });
    }

    static constexpr std::size_t bytes_beside_data = 500;  // At most, in a record's headers and framing.

    const OutOptions& options_;
    Progress& progress_;
    Batching& batching_;
    bool& may_add_partitions_;
    Partitioner partitioner_ = partitioner_in(options_.settings);
    std::string source_ = options_.part.empty() ? options_.consumer : options_.consumer + " " + options_.part;
    PatientClient kafka_waits_{options_.cluster, 0, after_grace(time_to_settle, is_interrupted)};
    PatientClient acknowledger_{options_.cluster, 0, after_grace(time_to_settle, is_interrupted)};
    WritingMark mark_{options_.cluster, progress_.own_name(), kafka_waits_};
    FencedWriter writer_{with_batch_size(), options_.topic, progress_.own_name(), kafka_waits_};
    std::optional<AvroValues> avro_;
    Note note_;
    std::string process_;
    std::string type_;
    std::string running_;
    std::string latest_id_;  // Of the open transaction's last record.
    std::string unacknowledged_id_;
    Instant began_at_;  // Of the open transaction.
    Instant committed_at_;
    Instant next_acknowledgement_;
    std::future<void> acknowledging_;
};

}  // namespace

void bridge_out(OutOptions options) {
    // A bad setting must stop it before it fences a bridge that works.
    std::ignore = partitioner_in(options.settings);
    if (options.settings.contains("transactional.id"))
        throw std::runtime_error("the setting transactional.id is the bridge's own, or records could be lost");
    std::ignore = Writer(options.settings, options.topic, "unused");

    Batching batching(options.settings);
    PatientClient client(options.cluster, 0, is_interrupted);
    const auto consumer = fetch_consumer(options, client);
    // Otherwise two processes could share a key, and one's record would replace the other's in a compacted topic.
    if (!consumer.at("prefix").as_string().starts_with(options.key_prefix))
        throw std::runtime_error(
            fmt::format("--key-without: the consumer's prefix does not begin with {}", options.key_prefix));
    Duration patience = shortest_standing_by;
    bool is_fenced = false;
    bool may_add_partitions = options.uses_added_partitions;
    const auto serve_one_term = [&] {
        Progress progress(options, find_any_id(options, client), client);
        std::ignore = progress.count_partitions();
        if (is_fenced) stand_by(options, progress, patience, client);
        if (std::exchange(is_fenced, false)) log("No other bridge writes these records, so this one takes over.");
        const Instant began = steady_now();
        batching.records_in_transaction = 0;
        batching.transactions.note_failure(std::exchange(batching.bytes_in_transaction, 0));
        try {
            ConsumerWriter(options, progress, batching, may_add_partitions).run();
        } catch (const KafkaError& error) {
            if (error.is_about_size() && batching.records_in_transaction > 1 && batching.most_bytes > 1)
                return log("Kafka refuses a batch, so the next have up to {} bytes.", batching.most_bytes /= 2);
            if (!error.is_fenced()) throw;
            log("Another bridge has taken over, or a transaction has timed out, so this one stands by.");
            is_fenced = true;
            // If the other is only slow, each must give it longer.
            const bool is_contested = steady_now() - began < patience;
            patience = is_contested ? std::min(2 * patience, longest_standing_by) : shortest_standing_by;
        }
    };
    bool has_met_earlier_release = false;
    start_again_after_passing_errors([&] {
        try {
            serve_one_term();
        } catch (const std::runtime_error& error) {
            if (!is_from_earlier_release(error.what())) throw;
            if (!std::exchange(has_met_earlier_release, true))
                log("Waiting for the cluster: {}", earlier_release_trouble);
            options.cluster = starting_at(options.cluster, 1);
            client.pause(250ms);
        }
    });
}

}  // namespace tandem::kafka
