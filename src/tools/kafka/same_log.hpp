// A process takes a record for a repeat by its offset alone. So the bridge must stop once an offset that it has sent
// can mean another record: when the topic has been made anew, or Kafka has lost the end of a partition and written on.
#pragma once

#include <mutex>

#include "tools/kafka/marks.hpp"
#include "tools/kafka/record_finder.hpp"

namespace tandem::kafka {

// For records that Kafka has deleted unread. Throws std::runtime_error unless the operator allows that.
void accept_gap(const InOptions& options, const std::string& gap);

// Keeps the topic's id, as the position of NAME:topic. Any thread may use it.
class SameTopic {
public:
    // No topic is deleted, made, filled and found by a running reader in less.
    static constexpr Duration shortest_remaking = std::chrono::milliseconds(250);

    SameTopic(const InOptions& options, const RecordFinder& finder) : options_(options), finder_(finder) {}

    // Asks Kafka, unless it has within `good_for`. Throws std::runtime_error if the topic has another id.
    void check(Duration good_for, PatientClient& client);
    [[nodiscard]] bool has_id() const { return id_ != 0; }

private:
    const InOptions& options_;
    const RecordFinder& finder_;
    std::mutex mutex_;
    std::atomic<std::uint64_t> id_ = 0;
    Instant asked_at_ = Instant::min();
};

// Keeps the *landmark* of one partition: the offset, a digest and the leader's epoch of the furthest record that may
// have been sent. It is stored before that record is sent. Kafka loses only the end of a log, so while the landmark
// stands, all before it does. A backup or a recovery can have inputs and lack their landmark. The shards then tell
// how far those went, and the epoch, which every shard has, tells whether Kafka has kept them.
class SameLog {
public:
    SameLog(const InOptions& options, std::int32_t partition, const RecordFinder& finder, PatientClient& client);

    // Throws std::runtime_error if Kafka has lost the landmark.
    void check();
    // Likewise, now and then, for a reader that has stored its position. The landmark will expire, and a change of
    // leader casts no doubt on it only if it has been seen to outlast that or to go before it.
    void check_while_idle();
    // Returns the first of the records, as many as one leader wrote. They may be sent now. Throws as `check` does.
    std::span<const Record> prepare_to_send(std::span<const Record> records, bool has_topic_id, bool has_position);
    // Gives every shard the landmark. A next bridge with another --to has other marks.
    void hand_over();

    // Every record before that offset has been sent. The position stays before any markers of transactions, since Kafka
    // could lose those and put records there, and the landmark would not show it.
    void note_no_record_before(std::int64_t end);
    bool has_no_record_between(std::int64_t position, std::int64_t oldest);

private:
    [[nodiscard]] std::uint64_t read_landmark();
    [[nodiscard]] std::int32_t read_epoch();
    void raise_epoch(std::int32_t epoch);
    void check_expired(std::int64_t offset, std::int32_t epoch, LogEdge oldest);
    void check_kept(std::int64_t offset, std::uint64_t landmark, std::int32_t epoch, std::int64_t end) const;
    [[noreturn]] void stop(std::int64_t offset, std::string_view finding) const;

    const InOptions& options_;
    std::int32_t partition_;
    const RecordFinder& finder_;
    PatientClient& client_;
    Marks marks_;
    std::uint64_t landmark_ = 0;  // The last that this bridge has stored.
    std::int64_t epoch_;          // Of the last record that was sent, or -1.
    Instant sent_at_ = steady_now();
    Instant looked_at_ = steady_now();  // While idle.
    LogEdges checked_;                  // As the last check found them.
};

}  // namespace tandem::kafka
