// What the shards have told a Reviver of their modules and tables, and what follows from that for those that are set
// back. It holds for one map.
#pragma once

#include <map>

#include "cluster/map/map.hpp"
#include "protocol/requests.hpp"

namespace tandem {

struct RevivalSurvey {
    struct TablePlan {
        request::KeepTables keep;      // Its coming table lacks the value.
        std::vector<ShardId> holders;  // For each of the tables that it keeps.
        ShardId holder_of_coming = 0;
    };

    MapPtr map;
    std::map<ShardId, answer::Modules> modules;
    std::map<ShardId, answer::TableList> tables;

    // One that may yet be set back does not count, since it can have answered after that, under a later map.
    [[nodiscard]] bool is_sound(ShardId shard) const;
    // The shards to copy from: the sound ones, or all if all are set back, since each may have kept something else.
    [[nodiscard]] std::vector<ShardId> sources() const;
    // The Prepares and Switches that bring a shard level with the others. It must go through each deploy that it has
    // missed, or its states would pass a hook by.
    [[nodiscard]] std::vector<request::Any> missed_steps(ShardId shard) const;
    // Empty unless every source has listed its tables, under the module that it had named.
    [[nodiscard]] std::optional<TablePlan> plan_tables() const;

private:
    [[nodiscard]] std::optional<ModuleHash> deploying() const;
    [[nodiscard]] bool has_switched(ShardId shard) const;
    [[nodiscard]] std::vector<ModuleHash> ended_deploys() const;
};

}  // namespace tandem
