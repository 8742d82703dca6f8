// What a map says about the cluster's safety, and what an operator should do about it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

struct Health {
    struct OfBox {
        std::uint32_t primaries = 0;
        std::uint32_t backups = 0;  // Joiners included.
    };
    bool healthy = false;        // Every shard has three complete copies, any one of which can go on.
    std::uint32_t safe = 0;      // Shards that have. Each shard counts once among these four.
    std::uint32_t degraded = 0;  // Shards that run with fewer. Their acknowledgements wait.
    std::uint32_t stopped = 0;   // Shards that cannot commit: starting, or short of live members.
    std::uint32_t lost = 0;      // Shards that only `tandem recover` can start again.
    std::uint32_t moving = 0;
    std::uint32_t without_spare = 0;  // Shards of which a spare is missing or being filled.
    bool can_lose_zone = false;       // The boxes name zones, and the cluster would go on without any one of them.
    std::uint32_t spare_boxes = 0;    // How many more can fail at once while every shard keeps its data and resumes.
    std::vector<ShardId> halted;      // Those stopped or lost, in order.
    std::vector<BoxId> awaited;       // Boxes that are down and that a stopped shard waits for.
    std::vector<OfBox> boxes;         // By BoxId.
    std::vector<std::string> advice;  // Sentences for an operator. Empty if all is well.
};

struct ProgramSurvey {
    Protocol newest = 0;              // That the cluster can reach in one step, and some box has.
    std::vector<std::string> behind;  // The boxes that may serve again, and lack it.
};
ProgramSurvey survey_programs(const Map& map);

Health health_of(const Map& map);

std::string_view word_for(BoxState state);
std::string_view word_for(BoxFault fault);

}  // namespace tandem
