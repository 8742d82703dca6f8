// Readers acknowledge when they get records. One that stored its last records and did not acknowledge them, or whose
// acknowledgement a restore has undone, resumes past the whole backlog. If that is full, it would wait for a record
// while the feeders wait for room. A *prompt* lets one more record in for it. A part's processes may stay quiet, so
// meanwhile the other parts get some room beyond its records.
#pragma once

#include <string>

#include "protocol/consumer_requests.hpp"

namespace tandem::runtime {

struct Consumer;
struct ShardState;

struct Prompt {
    std::string consumer;
    std::uint64_t from = 0;  // The points of the reader's part.
    std::uint64_t to = 0;
    std::uint32_t given = 0;  // Since the consumer last had room.
    bool awaits_record = false;
    std::uint64_t room_bytes = 0;  // What the backlog may hold while that record is awaited.
    friend bool operator==(const Prompt&, const Prompt&) = default;
};

// For a stream that opens at a full backlog. True if the part's feeders may now go on.
bool prompt_if_past_backlog(ShardState& shard, const Consumer& consumer, Range part, StreamPosition after);
// After that, for a part that leaves some of the shard to others. Only if its records hold the backlog up.
void make_room_beside(ShardState& shard, const Consumer& consumer, Range part, std::uint64_t share);
// At least `share`, and at most twice that.
std::uint64_t room_for_backlog(const ShardState& shard, const Consumer& consumer, std::uint64_t share);
bool is_record_awaited(const ShardState& shard, const Consumer& consumer, std::string_view process);
void note_record_for_prompts(ShardState& shard, const Consumer& consumer, std::string_view process);
void forget_prompts(ShardState& shard, const Consumer& consumer);

}  // namespace tandem::runtime
