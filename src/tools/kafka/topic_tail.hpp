// What an earlier bridge wrote to the topic, and did not live to acknowledge.
#pragma once

#include <set>

#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

inline constexpr const char* id_header = "tandem-id";
inline constexpr const char* number_header = "tandem-number";
inline constexpr const char* source_header = "tandem-source";

// The consumer and its part. Only the records of one source lie in the order of their ids.
std::string source_of(const OutOptions& options);

// Each is cut to its place.
struct WrittenIds {
    // Another cluster may have a record of its own at the same place, so there the record's number follows the place.
    std::set<std::string> all;
    std::string latest_of_source;          // Empty if none is of this bridge's source and cluster.
    std::set<std::string> other_clusters;  // Those that gave out some of the ids to a source of the same name.
    bool are_all_read = false;
    bool has_stalled = false;  // Time ran out though there was little to read, so another reading may find more.
};

// The ids from `whole_id` on that lie at the ends of the topic's partitions. Kafka has each of them. Some are missing
// if it cannot be read within a few seconds, which is logged.
WrittenIds find_written_ids(const OutOptions& options, std::string_view whole_id);

}  // namespace tandem::kafka
