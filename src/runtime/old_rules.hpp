// This program replays logs of `oldest_protocol` and later. It never runs an earlier one, which would yield other
// states and outputs than it did. These functions tell such a copy without its modules.
#pragma once

#include <stdexcept>

#include "protocol/entry.hpp"

namespace tandem::runtime {

// What loading such a snapshot or executing such an entry throws.
struct OlderRulesNeeded : std::runtime_error {
    OlderRulesNeeded() : std::runtime_error("it needs the rules of a release before 0.6.1: see `tandem migrate`") {}
};

// For a copy that has a snapshot: a base with its increments. Throws std::runtime_error if that is damaged.
[[nodiscard]] bool needs_older_rules(ByteView snapshot, std::uint32_t first_shard_count);
// For a copy that has none: the first entry of its log.
[[nodiscard]] bool needs_older_rules(const Entry& first);

// For each entry until a log has named its protocol: throws unless only a Begin comes before that.
void require_protocol_first(const Entry& entry);

}  // namespace tandem::runtime
