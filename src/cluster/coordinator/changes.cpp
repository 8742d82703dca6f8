#include "cluster/coordinator/changes.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/hash.hpp"
#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "cluster/coordinator/making.hpp"
#include "cluster/health.hpp"
#include "cluster/map/branching.hpp"

namespace tandem {
namespace {

using change::Refusal;

constexpr std::size_t most_services = 32;
constexpr std::size_t most_erasures_remembered = 4096;
constexpr std::size_t command_version_slots = 64;
constexpr unsigned founding_shift = 32;

Refusal make(Map& map, const change::SetService& set) {
    if (Refusal refusal = check_limits(set.place)) return refusal;
    std::vector<ServicePlace>& services = map.later.since_9.services;
    if (const auto known = std::ranges::find(services, set.place.name, &ServicePlace::name); known != services.end()) {
        *known = set.place;
        return std::nullopt;
    }
    if (services.size() >= most_services) return fmt::format("a cluster has {} services at most", most_services);
    services.push_back(set.place);
    return std::nullopt;
}

Refusal make(Map& map, const change::ListKeyHolder& list) {
    if (list.holder.box >= map.boxes.size()) return "there is no such box";
    if (list.holder.of_admin_token.size() != KeyHolder::key_bytes ||
        list.holder.of_private_key.size() != KeyHolder::key_bytes)
        return "those are no public keys";
    std::vector<KeyHolder>& holders = map.since_10().key_holders;
    std::erase_if(holders, [&](const KeyHolder& holder) { return holder.box == list.holder.box; });
    holders.push_back(list.holder);
    return std::nullopt;
}

Refusal make(Map& map, const change::RemoveService& remove) {
    const auto is_it = [&](const ServicePlace& place) { return place.name == remove.name; };
    if (std::erase_if(map.later.since_9.services, is_it) != 0) return std::nullopt;
    return fmt::format("no service named {} is set", remove.name);
}

Refusal make(Map& map, const change::SplitShards& split) {
    if (split.to > most_shards) return fmt::format("a cluster has {} shards at most", most_shards);
    map.shards_wanted = std::max(map.shards_wanted, split.to);
    return std::nullopt;
}

Refusal make(Map& map, const change::AdvanceRestore& advance) {
    RestoreStage& stage = map.later.since_9.restore;
    if (advance.to <= stage) return std::nullopt;
    if (advance.to == RestoreStage::loading && map.standbys != 0) return change::AdvanceRestore::awaits_splits;
    stage = advance.to;
    if (stage == RestoreStage::loading) map.since_10().modules_before_restore = map.modules.known;
    if (stage == RestoreStage::loaded) std::erase(map.since_10().modules_before_restore, map.modules.current);
    return std::nullopt;
}

Refusal make(Map& map, const change::SetSpares& set) {
    if (set.spares > most_spares) return fmt::format("a shard has {} spares at most", most_spares);
    if (set.spares == most_spares && map.protocol < since::third_spares)
        return "a third spare needs 0.7.0 on every box, and then `tandem upgrade`";
    map.spares = set.spares;
    map.later.since_9.has_one_backup = set.has_one_backup;
    return std::nullopt;
}

Refusal make(Map& map, const change::Upgrade& /*upgrade*/) {
    const auto [newest, behind] = survey_programs(map);
    if (!behind.empty()) {
        return fmt::format("these boxes have not been started with the new program yet: {}", fmt::join(behind, ", "));
    }
    if (newest <= map.protocol) return std::nullopt;
    // Placement goes by this, so it must stay zero in a cluster that was founded later.
    if (std::exchange(map.protocol, newest) < since::bases_at_upgrades) map.since_11().upgraded_in = map.version;
    if (map.protocol >= since::dated_upgrades) map.since_12().upgraded_in = map.version;
    begin_first_branch(map);
    return std::nullopt;
}

Refusal make(Map& map, const change::KeepIdsAbove& keep) {
    if (map.protocol < since::branches) return "this needs `tandem upgrade` first";
    map.since_11().ids_above = std::max(map.since_11().ids_above, keep.plain_id);
    return std::nullopt;
}

Refusal make(Map& map, const change::Purge& purge) {
    if (std::ranges::any_of(purge.erasures, [&](const Erasure& each) { return each.shard >= map.shards.size(); })) {
        return "there is no such shard";
    }
    for (const Erasure& erasure : purge.erasures) {
        auto known = std::ranges::find(map.erasures, erasure.shard, &Erasure::shard);
        if (known == map.erasures.end()) known = map.erasures.insert(known, erasure);
        *known = {erasure.shard, std::max(known->through, erasure.through), map.version};
    }
    return std::nullopt;
}

// Whether a recovery might go on from a copy that is far behind.
bool has_old_copy(const Map& map, const ShardPlan& plan) {
    return plan.line_ups.size() > 1 || plan.complete_count() < plan.members().size() ||
           std::ranges::any_of(plan.members(), [&](Member member) { return !map.boxes[member.box].serves(); }) ||
           std::ranges::any_of(plan.former, [&](BoxId box) { return map.boxes[box].state != BoxState::removed; });
}

// The boxes' ledgers learn from the maps, so nothing may come and go within one version.
bool has_new_erasure(const Map& map) {
    return std::ranges::count(map.erasures, map.version, &Erasure::number) != 0;
}

std::vector<ErasedProcess> erasures_still_needed(const Map& map) {
    const std::vector<ErasedProcess>& all = map.later.since_9.erased;
    if (has_new_erasure(map)) return all;
    const Layout layout = map.layout();
    std::vector<ErasedProcess> needed;
    for (std::size_t place = 0; place < all.size(); ++place) {
        const ShardId owner = layout.shard_at(all[place].point);
        if (all.size() - place < erasures_always_listed || map.is_set_back(owner) ||
            has_old_copy(map, map.shards[owner]))
            needed.push_back(all[place]);
    }
    return needed;
}

Refusal make(Map& map, const change::PurgeProcess& erasure) {
    if (erasure.process.mark.shard >= map.shard_count()) return "there is no such shard";
    // The answers count, and not the mark: that of a repeat may have outlasted a recovery.
    const auto may_be_undone = [&](const Erasure& each) {
        return each.shard < map.shards.size() && epoch_of(each.through.term) < map.shards[each.shard].forked;
    };
    if (std::ranges::any_of(erasure.purge.erasures, may_be_undone)) return "a recovery has set its shard back";
    std::vector<ErasedProcess> erased = erasures_still_needed(map);
    if (erased.size() >= most_erasures_remembered) {
        return fmt::format("{} erasures wait for boxes that are away; start those boxes or remove them", erased.size());
    }
    if (Refusal refusal = make(map, erasure.purge)) return refusal;
    erased.push_back(erasure.process);
    map.later.since_9.erased = std::move(erased);
    return std::nullopt;
}

Refusal make(Map& map, const change::PurgeProcessWithRemains& change) {
    constexpr std::size_t bytes_kept = std::size_t{4} << 10U;
    constexpr std::size_t most_bytes = std::size_t{256} << 10U;
    std::vector<LedgerEntry> entries = map.since_10().for_ledgers;
    if (!has_new_erasure(map)) {
        auto first = entries.end();
        for (std::size_t bytes = 0; first != entries.begin() && bytes < bytes_kept;)
            bytes += wire::encode(*--first).size();
        entries.erase(entries.begin(), first);
    } else if (wire::encode(entries).size() > most_bytes) {
        return "unknown: too many erasures came at once";
    }
    if (Refusal refusal = make(map, change.erasure)) return refusal;
    entries.push_back({change.erasure.process, change.remains});
    map.since_10().for_ledgers = std::move(entries);
    return std::nullopt;
}

Refusal make(Map& map, const change::GuardName& guard) {
    GuardedNames& guarded = map.since_11().guarded;
    ++guarded.count;
    if (!guard.hash) {
        guarded.latest.clear();  // So whoever has an earlier count may have missed any name.
        guarded.restored_in = map.version;
        return std::nullopt;
    }
    if (guarded.latest.size() == GuardedNames::most_listed) guarded.latest.erase(guarded.latest.begin());
    guarded.latest.push_back(*guard.hash);
    return std::nullopt;
}

Refusal make(Map& map, const change::ListBackupPlace& list) {
    constexpr std::size_t most_bytes = 2048;
    if (wire::encode(list.place).size() > most_bytes)
        return fmt::format("the names of a backup's place and key file may have {} bytes together", most_bytes);
    std::vector<BackupPlace>& places = map.since_11().backup_places;
    std::erase_if(places, [&](const BackupPlace& known) {
        return known.place == list.place.place && known.url == list.place.url;
    });
    if (places.size() == BackupPlace::most_listed) places.erase(places.begin());
    places.push_back(list.place);
    return std::nullopt;
}

Refusal make(Map& map, const change::NoteExposure& note) {
    std::vector<ExposedBox>& boxes = map.since_11().exposed_boxes;
    const auto listed = std::ranges::find(boxes, note.exposed.box, &ExposedBox::box);
    if (listed == boxes.end()) return std::nullopt;
    if (note.exposed.secrets.empty()) {
        boxes.erase(listed);
    } else if (listed->secrets.empty()) {
        *listed = note.exposed;
    }
    return std::nullopt;
}

Refusal make(Map& map, const change::CaughtUp& caught_up) {
    if (std::erase(map.later.set_back, caught_up.shard) == 0) return "that shard is not waiting to catch up";
    return std::nullopt;
}

// Empty unless the change makes or revokes a token. All people's tokens count as one.
std::optional<std::string_view> token_named_by(const change::Any& change) {
    using Name = std::optional<std::string_view>;
    return std::visit(wire::Overloaded{
                          [](const change::AddToken& add) { return Name(add.token.name); },
                          [](const change::AddLimitedToken& limited) { return Name(limited.add.token.name); },
                          [](const change::AddSeededToken& seeded) { return Name(seeded.limited.add.token.name); },
                          [](const change::AddTokenAs& add) { return Name(add.seeded.limited.add.token.name); },
                          [](const change::AddTokenWithShare& shared) { return token_named_by(shared.add); },
                          [](const change::RevokeToken& revoke) { return Name(revoke.name); },
                          [](const change::RevokeAdmin& revoke) { return Name(revoke.name); },
                          [](const change::RevokeFirstToken& first) { return Name(first.revoke.name); },
                          [](const change::SetLogin& /*set*/) { return Name(person_mark); },
                          [](const change::RemoveLogin& /*remove*/) { return Name(person_mark); },
                          [](const auto& /*other*/) { return Name(); },
                      },
                      change);
}

// All boxes and the spares share one version, and each token or service shares one with the few whose names hash alike.
std::optional<std::size_t> version_slot_of(const change::Any& change) {
    using Slot = std::optional<std::size_t>;
    const auto of_name = [](std::string_view name) -> Slot { return 1 + hash64(name) % (command_version_slots - 1); };
    if (const auto token = token_named_by(change)) return of_name(*token);
    const Slot of_boxes = 0;
    return std::visit(wire::Overloaded{
                          [&](const change::SetService& set) { return of_name(set.place.name); },
                          [&](const change::RemoveService& remove) { return of_name(remove.name); },
                          [&](const change::AddBox& /*add*/) { return of_boxes; },
                          [&](const change::DrainBox& /*drain*/) { return of_boxes; },
                          [&](const change::RemoveBox& /*remove*/) { return of_boxes; },
                          [&](const change::Recover& /*recover*/) { return of_boxes; },
                          [&](const change::SetSpares& /*set*/) { return of_boxes; },
                          [](const auto& /*other*/) { return Slot(); },
                      },
                      change);
}

}  // namespace

std::optional<std::string> apply_change(Map& map, const change::Any& change) {
    Refusal refusal = std::visit([&](const auto& wanted) { return make(map, wanted); }, change);
    if (const auto slot = version_slot_of(change); slot && !refusal) {
        std::vector<std::uint64_t>& versions = map.later.since_9.command_versions;
        versions.resize(command_version_slots);
        versions[*slot] = map.version;
    }
    return refusal;
}

bool is_a_majority(const Map& map, const std::vector<BoxId>& boxes) {
    return 2 * std::ranges::count_if(boxes, [&](BoxId box) { return map.boxes[box].counts(); }) >
           std::ranges::count_if(map.boxes, &Box::counts);
}

bool concerns_access(const change::Any& change) {
    return token_named_by(change) || std::holds_alternative<change::EndSession>(change) ||
           std::holds_alternative<change::EndPersonsSession>(change);
}

std::optional<std::string> check_limits(const ServicePlace& place) {
    constexpr std::size_t most_bytes = 16384;
    constexpr std::uint64_t most_at_once = 4096;
    // A seal may also make its line's length take another byte.
    const auto seals = static_cast<std::size_t>(std::ranges::count_if(place.headers, ServicePlace::is_sealed));
    const std::size_t key_bytes = place.key_copies().empty() ? 0 : wire::encode(place.key_copies()).size() + 1;
    if (wire::encode(place).size() > most_bytes + seals * (ServicePlace::bytes_of_seal + 1) + key_bytes)
        return fmt::format("a service's URL, headers and authorities may have {} bytes together", most_bytes);
    if (place.at_once == 0 || place.at_once > most_at_once)
        return fmt::format("at_once: expected a number from 1 to {}", most_at_once);
    if (place.quota_bytes == 0 || place.quota_bytes > std::uint64_t{1} << 50U)
        return "quota_bytes: expected a number from 1 to 2^50";
    return std::nullopt;
}

CommandVersion version_for(const Map& map, const change::Any& change) {
    if (std::holds_alternative<change::BeginDeploy>(change)) return map.modules.began;
    const std::optional<std::size_t> slot = version_slot_of(change);
    if (!slot) return 0;
    const std::vector<std::uint64_t>& versions = map.later.since_9.command_versions;
    return *slot < versions.size() ? versions[*slot] : 0;
}

std::optional<BoxId> find_box(const Map& map, std::string_view name) {
    const auto found = std::ranges::find_if(
        map.boxes, [&](const Box& box) { return box.name == name && box.state != BoxState::removed; });
    if (found == map.boxes.end()) return std::nullopt;
    return static_cast<BoxId>(found - map.boxes.begin());
}

Map first_map(std::vector<Box> founders, std::uint32_t shards, LaneId lanes, const std::string& module) {
    Map map{.version = 1, .lanes = lanes, .boxes = std::move(founders), .shards = std::vector<ShardPlan>(shards)};
    for (Box& box : map.boxes) box.enlisted = true;
    map.modules.first = map.modules.current = module;
    if (!module.empty()) map.modules.known.push_back(module);
    return map;
}

Map refounded(Map newest) {
    ++newest.founding;
    newest.version = std::uint64_t{newest.founding} << founding_shift;
    // A map that only a lost disk had may have opened epochs. Using one of them again would give one term two
    // primaries.
    for (ShardPlan& plan : newest.shards) {
        if (plan.is_placed()) plan.epoch = Epoch{static_cast<std::uint32_t>(plan.epoch) + epochs_skipped};
    }
    return newest;
}

}  // namespace tandem
