#include "tools/kafka/same_log.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"

namespace tandem::kafka {
namespace {

constexpr std::string_view landmark_kind = "seen";    // A record's offset plus one, and below that its digest.
constexpr std::string_view epoch_kind = "epoch";      // Plus one. That leader has had every record that was sent.
constexpr std::string_view expired_kind = "expired";  // Kafka has deleted the offsets below this, and lost none first.
constexpr std::string_view passed_kind = "passed";
constexpr unsigned digest_bits = 20;
// Without a topic's id, only the landmark shows that it has been made anew, which takes at least so long.
constexpr Duration shortest_lull = std::chrono::seconds(1);
constexpr Duration time_between_idle_looks = std::chrono::seconds(5);

std::uint64_t landmark_at(const rd_kafka_message_t& record) {
    const auto time = static_cast<std::uint64_t>(rd_kafka_message_timestamp(&record, nullptr));
    const std::uint64_t digest = hash64(value_of(record), hash64(key_of(record), time));
    const std::uint64_t number = static_cast<std::uint64_t>(record.offset) + 1;
    if (number >= UINT64_MAX >> digest_bits) throw std::runtime_error("the bridge takes no offset of 2^44 or more");
    return number << digest_bits | digest >> (64 - digest_bits);
}

std::int64_t offset_of_landmark(std::uint64_t landmark) {
    return static_cast<std::int64_t>(landmark >> digest_bits) - 1;
}

std::int32_t epoch_of(const Record& record) {
    return rd_kafka_message_leader_epoch(record.get());
}

}  // namespace

void accept_gap(const InOptions& options, const std::string& gap) {
    if (!options.accepts_gap) throw std::runtime_error(gap + ". To go on without them, give --accept-gap");
    log("{}. Going on without them.", gap);
}

void SameTopic::check(Duration good_for, PatientClient& client) {
    const Instant good_from = steady_now() - good_for;
    const std::lock_guard lock(mutex_);
    if (asked_at_ >= good_from) return;
    const Instant began = steady_now();
    const std::uint64_t found = describe_topic(finder_.handle(), options_.topic, client).id;
    const std::string producer = options_.name + ":topic";
    if (found != id_) {
        if (found != 0 && read_highest(client, producer) == 0) raise_position(client, producer, 0, found);
        id_ = read_highest(client, producer);
    }
    if (found != 0 && found != id_) {
        throw std::runtime_error(fmt::format(
            "{} has another id than the topic that the cluster has read, so it has been made anew or lies in another "
            "Kafka, and its offsets mean other records. To read it from its start, give another --name. If it is a "
            "copy with the same offsets, delete the producer {}",
            options_.topic, producer));
    }
    asked_at_ = began;
}

SameLog::SameLog(const InOptions& options, std::int32_t partition, const RecordFinder& finder, PatientClient& client)
    : options_(options),
      partition_(partition),
      finder_(finder),
      client_(client),
      marks_(options, partition, client),
      epoch_(read_epoch()) {}

std::int32_t SameLog::read_epoch() {
    return static_cast<std::int32_t>(read_highest(client_, marks_.producer(epoch_kind))) - 1;
}

void SameLog::raise_epoch(std::int32_t epoch) {
    raise_position(client_, marks_.producer(epoch_kind), 0, static_cast<std::uint64_t>(epoch) + 1);
}

std::uint64_t SameLog::read_landmark() {
    return std::max(marks_.read(landmark_kind), read_highest(client_, marks_.producer(landmark_kind)));
}

void SameLog::stop(std::int64_t offset, std::string_view finding) const {
    throw std::runtime_error(fmt::format(
        "the cluster has had partition {} of {} up to offset {}, but {}. Kafka has lost the partition's end, or the "
        "topic has been made anew, so new records would pass for repeats. See \"If Kafka loses records\" in kafka.md",
        partition_, options_.topic, offset, finding));
}

void SameLog::check() {
    // In this order, or another bridge's latest records would seem to lack their landmark, or to lie past the end.
    const std::uint64_t furthest = read_position_and_timeline(client_, producer_of(options_, partition_)).furthest;
    const std::uint64_t landmark = read_landmark();
    const std::int32_t epoch = read_epoch();
    const std::int64_t offset = std::max(offset_of_landmark(landmark), static_cast<std::int64_t>(furthest) - 1);
    checked_ = finder_.edges_of(partition_, client_);
    if (offset < 0) return;
    if (offset < checked_.oldest.offset) {
        check_expired(offset, epoch, checked_.oldest);
    } else {
        // A bridge of 0.7.0 kept the epoch as a mark. It never raised that while idle, as `check_expired` needs.
        const auto last_known = epoch >= 0 ? epoch : static_cast<std::int32_t>(marks_.read(epoch_kind)) - 1;
        check_kept(offset, landmark, last_known, checked_.end.offset);
    }
    if (checked_.end.epoch > epoch) raise_epoch(checked_.end.epoch);
}

void SameLog::check_while_idle() {
    if (steady_now() - std::max(sent_at_, looked_at_) < time_between_idle_looks) return;
    LogEdges edges;
    const bool is_answered = finder_.ask_for_edges(partition_, edges) == RD_KAFKA_RESP_ERR_NO_ERROR;
    if (is_answered && (edges.oldest.offset != checked_.oldest.offset || edges.end.epoch != checked_.end.epoch))
        check();
    looked_at_ = steady_now();
}

// Kafka forgets the epochs of what it has deleted, so it cannot say at which offset a later leader began.
void SameLog::check_expired(std::int64_t offset, std::int32_t epoch, LogEdge oldest) {
    if (std::cmp_greater(marks_.read(expired_kind), offset)) return;
    if (epoch >= 0 && oldest.epoch > epoch) {
        accept_gap(options_,
                   fmt::format("Partition {} of {} has had a new leader, and has deleted the offsets up to {}, both "
                               "since a bridge last looked. If that leader lacked the last records, others have had "
                               "their offsets and are gone unread",
                               partition_, options_.topic, oldest.offset - 1));
    }
    marks_.raise(expired_kind, static_cast<std::uint64_t>(oldest.offset));
}

void SameLog::check_kept(std::int64_t offset, std::uint64_t landmark, std::int32_t epoch, std::int64_t end) const {
    const bool has_digest = offset == offset_of_landmark(landmark);
    const Record found = has_digest && offset < end ? finder_.find(partition_, offset, client_) : nullptr;
    if (found && landmark_at(*found) == landmark) return;
    // The epoch tells a record that was compacted away from one that was lost, and where the loss begins.
    const std::string loss = epoch < 0 ? "" : finder_.explain_truncation(partition_, offset + 1, epoch, client_);
    const std::string aside = loss.empty() ? "" : fmt::format(" ({})", loss);
    if (found) stop(offset, "Kafka has another record at that offset" + aside);
    if (offset >= end) stop(offset, fmt::format("that ends at {}{}", end, aside));
    if (!loss.empty()) stop(offset, "Kafka no longer has that record" + aside);
    if (epoch < 0) {
        log("Kafka has no record at offset {} of partition {} of {}. With no epoch stored, the bridge takes it for "
            "compacted.",
            offset, partition_, options_.topic);
    }
}

std::span<const Record> SameLog::prepare_to_send(std::span<const Record> records, bool has_topic_id,
                                                 bool has_position) {
    const std::int32_t epoch = epoch_of(records.front());
    records = {records.begin(),
               std::ranges::find_if(records, [&](const Record& record) { return epoch_of(record) != epoch; })};
    // Only a new leader can lack what an earlier one has given out.
    if (epoch != epoch_ || (!has_topic_id && steady_now() - sent_at_ >= shortest_lull)) check();
    if (epoch > epoch_) raise_epoch(epoch);
    epoch_ = epoch;
    marks_.raise(landmark_kind, landmark_ = landmark_at(*records.back()));
    if (!has_position) hand_over();  // Until then the shards do not note how far its numbers have come.
    sent_at_ = steady_now();
    return records;
}

void SameLog::hand_over() {
    if (landmark_ != 0) raise_position(client_, marks_.producer(landmark_kind), 0, landmark_);
}

void SameLog::note_no_record_before(std::int64_t end) {
    marks_.raise(passed_kind, static_cast<std::uint64_t>(end));
}

bool SameLog::has_no_record_between(std::int64_t position, std::int64_t oldest) {
    // A recovery can set the position back, and leave the marks.
    return std::cmp_greater_equal(marks_.read(passed_kind), oldest) && position > offset_of_landmark(read_landmark());
}

}  // namespace tandem::kafka
