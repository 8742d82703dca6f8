// What a bridge into the cluster keeps there. All of it is producers' positions, which only rise, and which backups
// have.
#pragma once

#include "tools/kafka/bridges.hpp"
#include "tools/kafka/lookups.hpp"

namespace tandem::kafka {

// The cluster lacks inputs that it had acknowledged, as after a recovery. Reading must start again at its position.
struct WentBack {};

std::string producer_of(const InOptions& options, std::int32_t partition);
// The pattern is as for --to.
std::string fill_pattern(std::string_view pattern, std::string_view key, std::int32_t partition);

struct PositionRead {
    std::uint64_t position = 0;
    std::uint64_t highest = 0;   // Of any shard. A recovery sets only some back.
    std::string timeline;        // The inputs that are sent from there on count only while the cluster keeps this.
    std::string history;         // With this mark, no other cluster takes them.
    std::uint64_t furthest = 0;  // The highest number that a process has had, if that is past the position.
};
PositionRead read_position_and_timeline(PatientClient& client, std::string_view producer);
// For what the bridge has noted of itself, which stays true though a shard has lost it.
std::uint64_t read_highest(PatientClient& client, std::string_view producer);
rest::Request raising(std::string_view producer, std::uint64_t from, std::uint64_t to,
                      const std::string& timeline = {});
// Throws WentBack if it is below `from`, or the cluster has left the timeline.
void raise_position(PatientClient& client, std::string_view producer, std::uint64_t from, std::uint64_t to,
                    const std::string& timeline = {});

// For notes that only guard against mistakes, so that a narrow token does without them. It then reads 0.
std::uint64_t read_highest_if_allowed(PatientClient& client, std::string_view producer);

// The default name has --to in it, so a change of that would start a new name at the oldest record. This throws
// std::runtime_error for a new default name if another has given the topic to the same type of process.
void require_first_reader_or_name(const InOptions& options, PatientClient& client);

// Bridges of two clusters must not share a group, or each cluster would get only some of the partitions.
std::string group_of(const InOptions& options, PatientClient& client);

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
    // Whether an earlier bridge may have sent records past the position.
    [[nodiscard]] bool was_left_open() const { return was_left_open_; }

private:
    void store(bool is_open);

    PatientClient& client_;
    std::string producer_;
    std::uint64_t destination_;  // A hash of --to.
    std::uint64_t serial_ = 0;
    bool was_left_open_ = false;
};

}  // namespace tandem::kafka
