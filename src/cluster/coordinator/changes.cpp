#include "cluster/coordinator/changes.hpp"

#include <fmt/format.h>

#include <limits>
#include <utility>

#include "base/hash.hpp"
#include "cluster/health.hpp"
#include "cluster/map/shard_edits.hpp"

namespace tandem {
namespace {

using Refusal = std::optional<std::string>;

constexpr std::size_t most_tokens = 1000;
constexpr std::size_t most_services = 32;
constexpr std::size_t most_ended_sessions = 1000;
constexpr std::size_t longest_text = 256;  // Every box holds the map, and the store keeps thousands of its versions.
constexpr std::size_t erasures_always_remembered = 256;
constexpr std::size_t most_erasures_remembered = 4096;
constexpr std::size_t command_version_slots = 64;
constexpr int ports_per_box = 4;
constexpr unsigned founding_shift = 32;

std::string no_such_box(const std::string& name) {
    return fmt::format("there is no box named {}; `tandem status` lists them", name);
}

Refusal make(Map& map, const change::AddBox& add) {
    if (add.name.empty() || add.address.empty() || std::max(add.name.size(), add.address.size()) > longest_text) {
        return fmt::format("a box needs a name and an address of 1 to {} bytes", longest_text);
    }
    if (add.zone.size() > longest_text) return fmt::format("a zone's name has {} bytes at most", longest_text);
    if (const auto known = find_box(map, add.name)) {
        // A repeat is made like any change, so that it too is confirmed only once the map is saved.
        const Box& box = map.boxes[*known];
        if (box.address == add.address && box.port == add.port && box.zone == add.zone) return std::nullopt;
        return fmt::format("there is already a box named {}", add.name);
    }
    if (map.boxes.size() >= std::numeric_limits<BoxId>::max()) return "the cluster has used up its box numbers";
    for (const Box& box : map.boxes) {
        if (box.state != BoxState::removed && box.address == add.address &&
            std::abs(box.port - add.port) < ports_per_box) {
            return fmt::format("box {} uses ports {} to {} of that address", box.name, box.port,
                               box.port + ports_per_box - 1);
        }
    }
    map.boxes.push_back({.name = add.name, .address = add.address, .port = add.port, .zone = add.zone});
    return std::nullopt;
}

Refusal make(Map& map, const change::DrainBox& drain) {
    const auto id = find_box(map, drain.name);
    if (!id) return no_such_box(drain.name);
    Box& box = map.boxes[*id];
    if (box.state == BoxState::down) return fmt::format("box {} is down, so there is nothing to drain", box.name);
    if (box.state != BoxState::up) return std::nullopt;
    if (std::cmp_less_equal(std::ranges::count(map.boxes, BoxState::up, &Box::state), copies_per_shard)) {
        return fmt::format("draining {} would leave fewer than three boxes up; add a box first", box.name);
    }
    box.state = BoxState::draining;
    return std::nullopt;
}

Refusal make(Map& map, const change::RemoveBox& remove) {
    const auto id = find_box(map, remove.name);
    if (!id) return no_such_box(remove.name);
    if (map.boxes[*id].serves()) return fmt::format("box {} still serves; drain it first", remove.name);
    if (std::ranges::any_of(map.shards, [&](const ShardPlan& plan) { return plan.lists(*id); })) {
        return fmt::format("shards may still need the disk of {}; wait for their repair, or use `tandem recover`",
                           remove.name);
    }
    map.boxes[*id].state = BoxState::removed;
    return std::nullopt;
}

void part_from(Map& map, const std::vector<BoxId>& gone) {
    Parting& parting = map.later.since_9.parting;
    if (map.protocol >= protocol_of_0_6_1) map.since_10().former_origin = map.latest_origin();
    // Every attempt gets an origin of its own, since that names the new cluster's keys in an operator's etcd.
    parting.origin = hash64(wire::encode(map.boxes) + wire::encode(map.version), map.latest_origin());
    parting.recovery = map.later.since_9.recoveries;
    parting.left.insert(parting.left.end(), gone.begin(), gone.end());
    // Fewer boxes can commit nothing until the operator adds some.
    const auto is_left = [](const Box& box) { return box.state != BoxState::removed; };
    parting.is_held = std::cmp_greater_equal(std::ranges::count_if(map.boxes, is_left), copies_per_shard);
    // The majority may go on with any shard, however whole that is here.
    for (ShardId shard = 0; shard < map.shard_count(); ++shard) {
        const ShardPlan& plan = map.shards[shard];
        if (plan.is_placed() && last_holders(map, plan).empty()) fork_history(map, shard);
    }
}

Refusal make(Map& map, const change::Release& release) {
    if (release.recovery != map.parting().recovery) return "another recovery came in between";
    map.later.since_9.parting.is_held = false;
    return std::nullopt;
}

Refusal make(Map& map, const change::Recover& recover) {
    std::vector<BoxId> gone;
    for (const std::string& name : recover.gone) {
        const auto id = find_box(map, name);
        if (!id) return no_such_box(name);
        if (std::ranges::count(gone, *id) == 0) gone.push_back(*id);
    }
    if (gone.empty() && map.lost.empty()) return "no shard is lost, and no box was named as gone";
    const bool names_a_majority = is_a_majority(map, gone);
    for (const BoxId box : gone) map.boxes[box].state = BoxState::removed;
    if (!gone.empty()) map.history = map.version;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        ShardPlan& plan = map.shards[shard];
        const bool is_lost = std::ranges::binary_search(map.lost, shard);
        if (is_lost) fork_history(map, shard);
        plan.may_lose =
            !is_lost && (plan.may_lose || std::ranges::any_of(gone, [&](BoxId box) { return plan.lists(box); }));
    }
    if (gone.empty() || map.protocol < protocol_of_0_6) return std::nullopt;
    ++map.later.since_9.recoveries;
    if (names_a_majority) part_from(map, gone);
    return std::nullopt;
}

Refusal make(Map& map, const change::AddToken& add) {
    const Token& token = add.token;
    if (token.name.empty() || std::max({token.name.size(), token.hash.size(), token.prefix.size()}) > longest_text) {
        return fmt::format("a token needs a name, and its name and prefix may have {} bytes at most", longest_text);
    }
    if (token.role > TokenRole::admin) return "a token's role is read, send or admin";
    if (std::ranges::count(map.tokens, token) > 0) return std::nullopt;  // A repeat, with the same secret.
    if (std::ranges::count(map.tokens, token.name, &Token::name) > 0) {
        return fmt::format("there is already a token named {}; revoke it first", token.name);
    }
    if (map.tokens.size() >= most_tokens)
        return fmt::format("a cluster holds {} tokens at most; revoke one", most_tokens);
    map.tokens.push_back(token);
    return std::nullopt;
}

Refusal make(Map& map, const change::AddLimitedToken& limited) {
    if (Refusal refusal = make(map, limited.add)) return refusal;
    std::vector<TokenLimits>& all = map.later.since_9.token_limits;
    // A repeat must not put off the expiry.
    if (std::ranges::count(all, limited.limits.token_hash, &TokenLimits::token_hash) == 0)
        all.push_back(limited.limits);
    return std::nullopt;
}

Refusal make(Map& map, const change::AddSeededToken& seeded) {
    const Token& token = seeded.limited.add.token;
    if (std::ranges::count(map.tokens, token) > 0) return std::nullopt;
    if (seeded.tokens_revoked != map.since_10().tokens_revoked)
        return "unknown: a token was revoked meanwhile; send the request again";
    const bool has_limits = seeded.limited.limits != TokenLimits{};
    if (Refusal refusal = has_limits ? make(map, seeded.limited) : make(map, seeded.limited.add)) return refusal;
    map.since_10().seeded_tokens.push_back({token.hash, seeded.tokens_revoked});
    return std::nullopt;
}

Refusal make(Map& map, const change::RevokeToken& revoke) {
    const auto token = std::ranges::find(map.tokens, revoke.name, &Token::name);
    if (token == map.tokens.end()) return fmt::format("there is no token named {}", revoke.name);
    std::erase_if(map.later.since_9.revocations.sessions,
                  [&](const EndedSessions& ended) { return ended.token_hash == token->hash; });
    std::erase_if(map.later.since_9.token_limits,
                  [&](const TokenLimits& limits) { return limits.token_hash == token->hash; });
    std::erase_if(map.since_10().seeded_tokens,
                  [&](const SeededToken& seeded) { return seeded.token_hash == token->hash; });
    if (map.protocol >= protocol_of_0_6_1) ++map.since_10().tokens_revoked;
    map.tokens.erase(token);
    return std::nullopt;
}

Refusal make(Map& map, const change::RevokeAdmin& revoke) {
    Revocations& revocations = map.later.since_9.revocations;
    const bool is_named_admin = revoke.name == change::first_token_name;
    if (!make(map, change::RevokeToken{revoke.name})) {
        revocations.admin_was_another |= is_named_admin;
    } else if (is_named_admin && revocations.admin_was_another) {
        return fmt::format("there is no token named {} any more. The one in the boxes' configurations is named {}",
                           revoke.name, change::first_token_alias);
    } else if (std::ranges::count(revocations.first_tokens, revoke.first_token_hash) == 0) {
        revocations.first_tokens.push_back(revoke.first_token_hash);
    }
    return std::nullopt;
}

Refusal make(Map& map, const change::RevokeFirstToken& first) {
    const std::vector<std::string>& revoked = map.later.since_9.revocations.first_tokens;
    const std::size_t before = revoked.size();
    if (Refusal refusal = make(map, first.revoke)) return refusal;
    // A repeat ends no further session, but gives a salt to a cluster that revoked the token before it was upgraded.
    std::string& salt = map.since_10().pass_salt;
    if (revoked.size() > before || (salt.empty() && !revoked.empty())) salt = first.pass_salt;
    return std::nullopt;
}

Refusal make(Map& map, const change::RenewPassSalt& renew) {
    if (renew.removed <= map.since_10().removed_before_salt) return std::nullopt;
    map.since_10().pass_salt = renew.pass_salt;
    map.since_10().removed_before_salt = std::min(renew.removed, map.removed_count());
    return std::nullopt;
}

// The token that has ended the most pays, so that a holder of one token cannot end the sessions of another.
void shorten_list(std::vector<EndedSessions>& of_tokens) {
    std::size_t total = 0;
    for (const EndedSessions& ended : of_tokens) total += ended.listed.size();
    if (total <= most_ended_sessions) return;
    EndedSessions& longest =
        *std::ranges::max_element(of_tokens, {}, [](const EndedSessions& ended) { return ended.listed.size(); });
    longest.all_before = std::ranges::min(longest.listed, {}, &SessionId::map_version).map_version + 1;
    std::erase_if(longest.listed, [&](const SessionId& session) { return session.map_version < longest.all_before; });
}

Refusal make(Map& map, const change::EndSession& end) {
    Revocations& revocations = map.later.since_9.revocations;
    if (revocations.has_ended(end.token_hash, end.session)) return std::nullopt;
    auto ended = std::ranges::find(revocations.sessions, end.token_hash, &EndedSessions::token_hash);
    if (ended == revocations.sessions.end()) ended = revocations.sessions.insert(ended, EndedSessions{end.token_hash});
    ended->listed.push_back(end.session);
    shorten_list(revocations.sessions);
    return std::nullopt;
}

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

Refusal make(Map& map, const change::BeginDeploy& begin) {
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

Refusal make(Map& map, const change::EndDeploy& end) {
    Modules& modules = map.modules;
    if (end.module.empty() || modules.deploying != end.module || end.version.value_or(modules.began) < modules.began) {
        return "that module is not being deployed";
    }
    std::vector<PastDrops>& past = map.later.since_9.since_10.past_drops;
    const PastDrops ended{end.module, modules.drops};
    if (map.protocol >= protocol_of_0_6_1 && !ended.drops.empty() && std::ranges::count(past, ended) == 0)
        past.push_back(ended);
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

Refusal make(Map& map, const change::TurnDeployBack& turn) {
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
    if (map.protocol < protocol_of_0_6_1) return std::nullopt;
    if (stage == RestoreStage::loading) map.since_10().modules_before_restore = map.modules.known;
    if (stage == RestoreStage::loaded) std::erase(map.since_10().modules_before_restore, map.modules.current);
    return std::nullopt;
}

Refusal make(Map& map, const change::SetSpares& set) {
    if (set.spares > most_spares) return fmt::format("a shard has {} spares at most", most_spares);
    if (map.protocol < protocol_of_0_6) return change::SetSpares::needs_upgrade;
    map.spares = set.spares;
    map.later.since_9.has_one_backup = set.has_one_backup;
    return std::nullopt;
}

Refusal make(Map& map, const change::Upgrade& /*upgrade*/) {
    const auto [newest, behind] = survey_programs(map);
    if (!behind.empty()) {
        return fmt::format("these boxes have not been started with the new program yet: {}", fmt::join(behind, ", "));
    }
    raise_protocol(map, newest);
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
        if (all.size() - place < erasures_always_remembered || map.is_set_back(owner) ||
            has_old_copy(map, map.shards[owner]))
            needed.push_back(all[place]);
    }
    return needed;
}

Refusal make(Map& map, const change::PurgeProcess& erasure) {
    const ErasureMark mark = erasure.process.mark;
    if (mark.shard >= map.shard_count()) return "there is no such shard";
    if (epoch_of(mark.at.term) < map.shards[mark.shard].forked) return "a recovery has set its shard back";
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

Refusal make(Map& map, const change::CaughtUp& caught_up) {
    if (std::erase(map.later.set_back, caught_up.shard) == 0) return "that shard is not waiting to catch up";
    return std::nullopt;
}

// Empty unless the change makes or revokes a token.
std::optional<std::string_view> token_named_by(const change::Any& change) {
    using Name = std::optional<std::string_view>;
    return std::visit(wire::Overloaded{
                          [](const change::AddToken& add) { return Name(add.token.name); },
                          [](const change::AddLimitedToken& limited) { return Name(limited.add.token.name); },
                          [](const change::AddSeededToken& seeded) { return Name(seeded.limited.add.token.name); },
                          [](const change::RevokeToken& revoke) { return Name(revoke.name); },
                          [](const change::RevokeAdmin& revoke) { return Name(revoke.name); },
                          [](const change::RevokeFirstToken& first) { return Name(first.revoke.name); },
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
    if (const auto slot = version_slot_of(change); slot && !refusal && map.protocol >= protocol_of_0_6) {
        std::vector<std::uint64_t>& versions = map.later.since_9.command_versions;
        versions.resize(command_version_slots);
        versions[*slot] = map.version;
    }
    return refusal;
}

void raise_protocol(Map& map, Protocol to) {
    if (map.protocol < protocol_of_0_6_1 && to >= protocol_of_0_6_1) {
        map.since_10().removed_before_salt = map.removed_count();  // Sessions outlast the upgrade.
        // Before 0.6.0 one was the most. Nothing says whether it was chosen since, unless the backups were too.
        if (map.spares == 1 && !map.later.since_9.has_one_backup) map.spares = most_spares;
    }
    map.protocol = std::max(map.protocol, to);
}

bool is_a_majority(const Map& map, const std::vector<BoxId>& boxes) {
    return 2 * std::ranges::count_if(boxes, [&](BoxId box) { return map.boxes[box].counts(); }) >
           std::ranges::count_if(map.boxes, &Box::counts);
}

bool concerns_access(const change::Any& change) {
    return token_named_by(change) || std::holds_alternative<change::EndSession>(change);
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
    // Until the upgrade, any change at all counts.
    if (map.protocol < protocol_of_0_6) return map.changes_made.empty() ? 1 : map.changes_made.back();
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
