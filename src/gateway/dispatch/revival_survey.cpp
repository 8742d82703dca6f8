#include "gateway/dispatch/revival_survey.hpp"

#include <set>

#include "gateway/dispatch/deployer.hpp"

namespace tandem {
namespace {

// A rollback to the shard's module puts that behind others which the shard has never run.
bool is_news_to_shard(const Map& map, const answer::Modules& own, ModuleHash module) {
    const auto first_deployed = [&](ModuleHash of) { return std::ranges::find(map.modules.known, name_of_module(of)); };
    // A restore may have moved the first module behind others.
    const bool is_later =
        own.current == hash_of_module(map.modules.first) || first_deployed(module) > first_deployed(own.current);
    return is_later && std::ranges::count(own.known, module) == 0;
}

// A rollback puts a module behind later ones, which may then be the first to lack what its deploy has dropped.
std::vector<std::string> drops_on_the_way(const Map& map, std::span<const ModuleHash> ahead) {
    std::set<std::string> drops;
    for (const PastDrops& past : map.later.since_9.since_10.past_drops) {
        if (std::ranges::count(ahead, hash_of_module(past.module)) != 0)
            drops.insert(past.drops.begin(), past.drops.end());
    }
    return {drops.begin(), drops.end()};
}

}  // namespace

bool RevivalSurvey::is_sound(ShardId shard) const {
    return !map->is_set_back(shard) && !map->shards[shard].may_lose && !std::ranges::binary_search(map->lost, shard);
}

std::vector<ShardId> RevivalSurvey::sources() const {
    std::vector<ShardId> sound;
    std::vector<ShardId> set_back;
    for (const auto& [shard, answer] : modules) {
        if (is_sound(shard)) sound.push_back(shard);
        if (map->is_set_back(shard)) set_back.push_back(shard);
    }
    return set_back.size() == map->shard_count() ? set_back : sound;
}

std::optional<ModuleHash> RevivalSurvey::deploying() const {
    const std::string& name = map->modules.deploying;
    return name.empty() || name == map->modules.current ? std::nullopt : std::optional(hash_of_module(name));
}

// To the module that is being deployed. In a rollback, a shard that is set back may still run that from the last time.
bool RevivalSurvey::has_switched(ShardId shard) const {
    const answer::Modules& own = modules.at(shard);
    if (own.current != deploying() || own.prepared) return false;
    if (is_sound(shard) || map->modules.current.empty()) return true;
    return own.known.size() > 1 && own.known[own.known.size() - 2] == hash_of_module(map->modules.current);
}

// The modules that have run, in the order in which they last did.
std::vector<ModuleHash> RevivalSurvey::ended_deploys() const {
    for (const auto& [shard, answer] : modules) {
        if (is_sound(shard) && !answer.prepared && !has_switched(shard)) return answer.known;
    }
    std::vector<ModuleHash> ran;
    for (const std::string& name : map->modules.known) ran.push_back(hash_of_module(name));
    if (!ran.empty() && ran.back() == deploying() && map->modules.deploying != map->modules.previous) ran.pop_back();
    for (const ModuleHash latest : {hash_of_module(map->modules.previous), hash_of_module(map->modules.current)}) {
        if (std::erase(ran, latest) != 0) ran.push_back(latest);
    }
    return ran;
}

std::vector<request::Any> RevivalSurvey::missed_steps(ShardId shard) const {
    if (has_switched(shard)) return {};
    const answer::Modules& own = modules.at(shard);
    std::vector<request::Any> steps;
    const auto prepare = [&](const request::Prepare& step) {
        // One that is prepared still knows what that deploy may drop.
        if (!steps.empty() || own.prepared != step.module) steps.emplace_back(step);
    };
    std::uint64_t version = map->modules.began;
    if (map->is_set_back(shard)) {
        const std::vector<ModuleHash> ran = ended_deploys();
        auto next = own.current == ModuleHash{} ? ran.begin() : std::ranges::find(ran, own.current);
        if (own.current != ModuleHash{} && next != ran.end()) ++next;
        next = std::find_if(ran.begin(), next, [&](ModuleHash module) { return is_news_to_shard(*map, own, module); });
        // The versions rise to that of the recovery, so a late step can undo neither a later one nor a later deploy.
        const std::uint64_t since = std::ranges::find(map->later.set_back, shard, &SetBack::shard)->since;
        for (; next != ran.end(); ++next) {
            const std::uint64_t of_step = since - static_cast<std::uint64_t>(ran.end() - next);
            prepare({*next, of_step, drops_on_the_way(*map, {next, ran.end()})});
            steps.emplace_back(request::Switch{*next, of_step});
        }
        if (steps.empty() && own.current == deploying()) return {};
        version = std::max(version, since);
        if (deploying()) prepare({*deploying(), version, map->modules.drops});
        // Its deploy was turned back.
        if (steps.empty() && !deploying() && own.prepared) steps.emplace_back(request::Prepare{own.current, version});
    }
    // The deploy's own gateway waits for the shards that are set back, so sound ones may need this step too.
    if (deploying() && std::ranges::any_of(modules, [&](const auto& other) { return has_switched(other.first); }))
        steps.emplace_back(request::Switch{*deploying(), version});
    return steps;
}

std::optional<RevivalSurvey::TablePlan> RevivalSurvey::plan_tables() const {
    TablePlan plan;
    request::KeepTables& keep = plan.keep;
    for (const ShardId source : sources()) {
        const auto listed = tables.find(source);
        if (listed == tables.end() || listed->second.module != modules.at(source).current) return std::nullopt;
        for (const TableSummary& table : listed->second.tables) {
            const auto known = std::ranges::find(keep.tables, table.name, &TableSummary::name);
            if (known == keep.tables.end()) {
                keep.tables.push_back(table);
                plan.holders.push_back(source);
            } else if (known->version < table.version) {
                *known = table;
                plan.holders[static_cast<std::size_t>(known - keep.tables.begin())] = source;
            }
        }
        const std::optional<ComingTable>& coming = listed->second.coming;
        if (coming && (!keep.coming || keep.coming->change < coming->change)) {
            keep.coming = coming;
            plan.holder_of_coming = source;
        }
    }
    if (!keep.coming) return plan;
    const auto version_in = [&](const std::vector<TableSummary>& list) {
        const auto found = std::ranges::find(list, keep.coming->name, &TableSummary::name);
        return found == list.end() ? 0 : found->version;
    };
    keep.has_switched = std::ranges::any_of(
        tables, [&](const auto& listed) { return version_in(listed.second.tables) == keep.coming->version; });
    if (version_in(keep.tables) > keep.coming->version) keep.coming.reset();
    return plan;
}

}  // namespace tandem
