// The changes that begin a deploy, end it, or turn it back.
#include <utility>

#include "cluster/coordinator/making.hpp"

namespace tandem::change {

Refusal make(Map& map, const BeginDeploy& begin) {
    if (begin.module.empty() || begin.module.size() > longest_text) return "a module is named by the hash of its file";
    Modules& modules = map.modules;
    if (modules.deploying == begin.module) return std::nullopt;
    if (!modules.deploying.empty()) return "another deploy is under way; try again when it has ended";
    if (begin.replaces && modules.current != *begin.replaces && modules.current != begin.module) {
        return "another deploy came in between; try again";
    }
    if (std::ranges::count(modules.known, begin.module) == 0) modules.known.push_back(begin.module);
    modules.deploying = begin.module;
    modules.drops = begin.drops;
    modules.began = map.version;
    return std::nullopt;
}

Refusal make(Map& map, const EndDeploy& end) {
    Modules& modules = map.modules;
    if (end.module.empty() || modules.deploying != end.module || end.version.value_or(modules.began) < modules.began) {
        return "that module is not being deployed";
    }
    std::vector<PastDrops>& past = map.later.since_9.since_10.past_drops;
    const PastDrops ended{end.module, modules.drops};
    if (!ended.drops.empty() && std::ranges::count(past, ended) == 0) past.push_back(ended);
    if (modules.current != end.module) modules.previous = std::exchange(modules.current, end.module);
    // A rollback goes by the history of the restored states.
    std::vector<std::string>& before_restore = map.since_10().modules_before_restore;
    if (std::erase(before_restore, end.module) != 0) {
        std::erase(modules.known, end.module);
        modules.known.push_back(end.module);
    }
    if (std::ranges::count(before_restore, modules.previous) != 0) modules.previous.clear();
    modules.deploying.clear();
    modules.drops.clear();
    return std::nullopt;
}

Refusal make(Map& map, const TurnDeployBack& turn) {
    Modules& modules = map.modules;
    if (modules.deploying.empty() || turn.began != modules.began) return "that deploy is not under way";
    // A recovery that finds no sound shard takes each known module for one that has run.
    if (!turn.has_run_before && modules.known.back() == modules.deploying && modules.previous != modules.deploying)
        modules.known.pop_back();
    modules.deploying = modules.current;
    modules.drops.clear();
    modules.began = map.version;
    return std::nullopt;
}

}  // namespace tandem::change
