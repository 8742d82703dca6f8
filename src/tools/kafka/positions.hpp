// What a bridge into the cluster keeps there. All of it is producers' positions, which only rise, and which backups
// have.
#pragma once

#include "tools/kafka/bridges.hpp"
#include "tools/kafka/record_finder.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {

// The cluster lacks inputs that it had acknowledged, as after a recovery. Reading must start again at its position.
struct WentBack {};

std::string producer_of(const InOptions& options, std::int32_t partition);

struct PositionRead {
    std::uint64_t position = 0;
    std::uint64_t highest = 0;  // Of any shard. A recovery sets only some back.
    std::string timeline;       // The inputs that are sent from there on count only while the cluster keeps this.
    std::string history;        // With this mark, no other cluster takes them.
};
PositionRead read_position_and_timeline(PatientClient& client, std::string_view producer);
// Throws WentBack if it is below `from`, or the cluster has left the timeline.
void raise_position(PatientClient& client, std::string_view producer, std::uint64_t from, std::uint64_t to,
                    const std::string& timeline = {});

// The offsets that Kafka has of a partition.
struct Offsets {
    std::int64_t oldest = 0;
    std::int64_t end = 0;
};

// A new name starts at each partition's oldest record. This stores those offsets, and then that the name has begun.
// From then on, a position of 0 is the offset 0, also in a partition that is added.
void begin_name(const InOptions& options, PatientClient& client, const std::function<std::vector<Offsets>()>& look_up);

// Earlier records went to the processes of another --to, so reading them again would apply them twice.
std::uint64_t first_offset_of_destination(const InOptions& options, std::int32_t partition, PatientClient& client);

// Only the processes that have had a record know that it is a repeat. So a bridge with another --to may read a
// partition only if none of the records past its position has been sent, and this keeps track of that.
class PartitionClaim {
public:
    // Throws std::runtime_error if the partition was left open under another --to.
    PartitionClaim(const InOptions& options, std::int32_t partition, const PositionRead& start, PatientClient& client);

    // For a reader that has stored the position of all that it has sent. `has_caught_up` if it has been at the end.
    void give_up(bool has_caught_up);

private:
    void store(bool is_open);

    PatientClient& client_;
    std::string producer_;
    std::uint64_t destination_;  // A hash of --to.
    std::uint64_t serial_ = 0;
    bool was_left_open_ = false;
};

// An offset does not say which topic it is one of. So this keeps the offset and a digest of a record that was read
// lately. A reader begins by finding that record again. Kafka need not tell a running reader that its topic has been
// made anew, so that looks again after each lull, and before the landmark moves.
class Landmark {
public:
    Landmark(const InOptions& options, std::int32_t partition, const RecordFinder& finder, PatientClient& client);

    // For a reader that goes on at `first`. With no landmark yet, the record before that can become one.
    [[nodiscard]] std::int64_t offset_to_read_from(std::int64_t first, std::int64_t oldest) const;
    // These two throw std::runtime_error if another record lies in its place.
    void pass(const std::vector<Record>& records, const PatientClient& client);
    // Moves it to the last record that was passed.
    void store(PatientClient& client);
    [[nodiscard]] bool is_due() const;

private:
    void compare_with(const rd_kafka_message_t& record) const;
    void find_again(const PatientClient& client) const;

    const InOptions& options_;
    std::int32_t partition_;
    const RecordFinder& finder_;
    std::string producer_;
    std::uint64_t stored_;
    std::uint64_t latest_ = 0;
    Instant passed_at_ = steady_now();
    Instant next_store_;
};

}  // namespace tandem::kafka
