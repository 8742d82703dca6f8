// The map says which boxes exist and which of them hold each shard. Only the map changes membership.
// It does not choose primaries: a shard's members do that, and the map learns of it afterwards.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/version.hpp"
#include "base/wire.hpp"
#include "cluster/map/login.hpp"
#include "cluster/map/revocations.hpp"
#include "cluster/map/service_place.hpp"
#include "cluster/map/shard_plan.hpp"
#include "protocol/branches.hpp"
#include "protocol/erasure.hpp"
#include "protocol/guarded_names.hpp"

namespace tandem {

enum class BoxState : std::uint8_t { down, up, draining, drained, removed };

// Why a box was last taken down.
enum class BoxFault : std::uint8_t { none, silent, restarted, stuck_disk, stuck_lane, unreachable };

// What a host says of itself. All is zero or empty until it has.
struct Equipment {
    std::uint16_t nodes = 0;
    Protocol protocol = 0;  // The newest that its program runs.
    std::string version;
    friend bool operator==(const Equipment&, const Equipment&) = default;
};

struct Box {
    std::string name;
    std::string address;
    std::uint16_t port = 0;  // The first of its four.
    // Drawn afresh by each start of the host. A host acts only on maps that carry its own, and the swap that records a
    // new one opens an epoch in each of its shards, so no box serves a term under a promise that it has forgotten.
    std::uint64_t incarnation = 0;
    BoxState state = BoxState::down;
    BoxFault fault = BoxFault::none;
    std::uint8_t strikes = 0;  // Recent failures. Each doubles the time for which it must look well to be readmitted.
    WallTime since;            // When `state` last changed.
    bool enlisted = false;     // From its founding or its first admission, until it has been drained.
    std::string zone;          // Empty if it names none.
    Equipment equipment;

    [[nodiscard]] bool serves() const { return state == BoxState::up || state == BoxState::draining; }
    [[nodiscard]] bool takes_clients() const { return serves() || state == BoxState::drained; }
    // It runs, but was not keeping up, so it leads nothing for now.
    [[nodiscard]] bool is_set_aside() const { return state == BoxState::down && fault > BoxFault::restarted; }
    // Towards majorities. A box that holds nothing does not.
    [[nodiscard]] bool counts() const { return enlisted && state != BoxState::removed; }
    // One that was drained may have returned since, and hold the only later map.
    [[nodiscard]] bool counts_in_foundings() const {
        return state != BoxState::removed && (enlisted || state == BoxState::drained || incarnation != 0);
    }
    friend bool operator==(const Box&, const Box&) = default;
};

// Modules are named by the hash of their file.
struct Modules {
    std::string first;               // What every shard began with. Empty if the cluster was founded without code.
    std::string current;             // Empty if the cluster has no code yet.
    std::string deploying;           // Empty unless shards are switching to it.
    std::vector<std::string> known;  // Every module that a log may name, oldest first. Each box keeps them all.
    std::string previous;            // What ran before `current`, if that is known.
    std::vector<std::string> drops;  // What the deploy under way may lose.
    std::uint64_t began = 0;         // The version in which the latest deploy began.
    friend bool operator==(const Modules&, const Modules&) = default;
};

struct Token {
    std::string name;
    std::string hash;  // Of the secret, which the map never holds.
    TokenRole role = TokenRole::read;
    std::string prefix;  // It reaches only processes whose names start so.
    friend bool operator==(const Token&, const Token&) = default;
};

// What protocol 9 added to a token. Only a token that has some of it has one of these.
struct TokenLimits {
    std::string token_hash;
    std::optional<WallTime> expires;
    std::vector<std::string> messages;  // If it names any, or a consumer, it can send only these.
    std::string consumer;               // If it names one, it can read nothing else.

    [[nodiscard]] bool is_narrow() const { return !messages.empty() || !consumer.empty(); }
    friend bool operator==(const TokenLimits&, const TokenLimits&) = default;
};

// A shard that a recovery has set back, perhaps to nothing. It takes no request and no message, and fires no timer,
// until a gateway has given it the cluster's module, consumers, tables and erasures.
struct SetBack {
    ShardId shard = 0;
    std::uint64_t since = 0;  // A version of the map.
    friend bool operator==(const SetBack&, const SetBack&) = default;
};

// Boxes that are named as gone may be only cut off, and if they are a majority they serve on. So such a recovery makes
// a new cluster of the rest, and leaves them theirs.
struct Parting {
    std::uint32_t recovery = 0;  // The latest that did so, counted from 1.
    std::uint64_t origin = 0;    // What backups and readers know the new cluster by.
    std::vector<BoxId> left;     // These are never told that they were removed.
    bool is_held = false;        // Nothing runs until `tandem release`.
    friend bool operator==(const Parting&, const Parting&) = default;
};

// A split's child begins beside its parent's copies, and so has that one's lane for good.
struct ChildInPlace {
    ShardId parent = 0;
    LaneId lane = 0;
    std::uint32_t founding = 0;  // In which it was added.
    friend bool operator==(const ChildInPlace&, const ChildInPlace&) = default;
};

// A cluster is restored once at most, so this never goes back, and a request that comes late does no harm.
enum class RestoreStage : std::uint8_t { none, loading, loaded };

// A token whose secret was made from its client's seed, so that the client can repeat its request.
struct SeededToken {
    std::string token_hash;
    std::uint64_t tokens_revoked = 0;  // At its making. The secret depends on it, so no repeat revives a revoked one.
    friend bool operator==(const SeededToken&, const SeededToken&) = default;
};

// What an ended deploy was allowed to lose, for a shard that is set back past it.
struct PastDrops {
    std::string module;
    std::vector<std::string> drops;
    friend bool operator==(const PastDrops&, const PastDrops&) = default;
};

// A token that was made with `--as`. Any other owns what it sends under its own name.
struct TokenOwner {
    std::string token_hash;
    std::string owner;  // A name that a token has, or had.
    friend bool operator==(const TokenOwner&, const TokenOwner&) = default;
};

// Whose inputs wait first when a shard has no time for all.
enum class Priority : std::uint8_t { normal, low, high };

// Only a token that has a priority or a rate has one.
struct TokenShare {
    std::string token_hash;
    Priority priority = Priority::normal;
    std::uint32_t rate = 0;  // Inputs a second, through all boxes together. Zero is any number.
    friend bool operator==(const TokenShare&, const TokenShare&) = default;
};

// Where a backup has kept the ledger of erasures, so that `tandem erase` can add to that.
struct BackupPlace {
    static constexpr std::size_t most_listed = 32;

    std::string place;     // A folder's full path, or s3://BUCKET/PATH.
    std::string url;       // A bucket's.
    std::string key_file;  // Its full path. Empty unless the backup is encrypted.
    friend bool operator==(const BackupPlace&, const BackupPlace&) = default;
};

// A removed box whose files the operator has not declared destroyed.
struct ExposedBox {
    BoxId box = 0;
    // Fingerprints of the secrets that the cluster used when it left. Empty until a serving box has listed them.
    std::vector<wire::Fixed64> secrets;
    friend bool operator==(const ExposedBox&, const ExposedBox&) = default;
};

// A coordinator of 0.7.0 would drop this, so it keeps its defaults until the upgrade.
struct MapOfProtocol12 {
    std::uint64_t upgraded_in = 0;  // The version that last raised the protocol. Zero in a cluster that never has.
    friend bool operator==(const MapOfProtocol12&, const MapOfProtocol12&) = default;
};

// A coordinator of 0.6.1 would drop this, so it keeps its defaults until the upgrade.
struct MapOfProtocol11 {
    std::vector<TokenOwner> token_owners;
    std::uint64_t upgraded_in = 0;  // The version that left protocol 10. Zero in a cluster that was founded later.
    GuardedNames guarded;
    std::vector<BackupPlace> backup_places;  // Oldest first.
    std::vector<ExposedBox> exposed_boxes;
    std::vector<Branch> branches;  // The latest, oldest first. See branching.hpp.
    std::uint64_t lost_in = 0;     // The version that last drew a branch for a loss.
    std::uint64_t ids_above = 0;   // By an operator's word, later plain ids exceed this.
    std::vector<TokenShare> token_shares;
    std::optional<Login> login;
    wire::Tail<MapOfProtocol12> since_12;
    friend bool operator==(const MapOfProtocol11&, const MapOfProtocol11&) = default;
};

// A coordinator of 0.6.0 would drop this, so it keeps its defaults until the upgrade.
struct MapOfProtocol10 {
    std::uint64_t tokens_revoked = 0;
    std::vector<SeededToken> seeded_tokens;
    // Sessions are signed with this and the first token. It is drawn when that token is revoked or a box is removed.
    std::string pass_salt;
    // By shard: its first epoch after the latest founding in which no box had the folder that it last ran in.
    std::vector<Epoch> epochs_on_copies;
    std::uint64_t start_on_copies = 0;  // Drawn in that founding. Two starts from the same copies have the same epochs.
    std::uint64_t founding_id = 0;      // Drawn in each founding, for the same reason.
    std::uint64_t former_origin = 0;    // Of the cluster that the latest Parting left.
    std::vector<KeyHolder> key_holders;
    std::vector<PastDrops> past_drops;
    std::vector<std::string> modules_before_restore;  // They are known, but have never run on the restored states.
    std::uint64_t removed_before_salt = 0;  // How many boxes had been removed when `pass_salt` was last drawn for that.
    bool is_for_removed_box = false;        // It lacks all secrets, so no other box may take it.
    std::vector<LedgerEntry> for_ledgers;   // The last few erasures that left remains.
    wire::Tail<MapOfProtocol11> since_11;
    friend bool operator==(const MapOfProtocol10&, const MapOfProtocol10&) = default;
};

// A coordinator of 0.5.1 would drop this, so it keeps its defaults until the upgrade.
struct MapOfProtocol9 {
    // The latest, and those that an absent box may still hold. Oldest first. An ErasureLedger has the rest.
    std::vector<ErasedProcess> erased;
    std::uint32_t recoveries = 0;  // That have named boxes.
    Parting parting;
    Revocations revocations;
    std::vector<std::uint64_t> command_versions;  // For `version_for` in coordinator/changes.hpp.
    // Only the primary and one backup execute. That saves about a tenth of the cores, but two deaths can then leave a
    // shard to wait while a spare replays. Turn it on where cores matter more than that wait (journal/spares.md).
    bool has_one_backup = false;
    std::vector<ServicePlace> services;
    std::vector<ChildInPlace> children;  // For the last of the shards: all that have been added since the upgrade.
    std::vector<TokenLimits> token_limits;
    RestoreStage restore = RestoreStage::none;
    wire::Tail<MapOfProtocol10> since_10;
    friend bool operator==(const MapOfProtocol9&, const MapOfProtocol9&) = default;
};

// What protocol 8 added. A coordinator of 0.5.0 would drop it, so it keeps its defaults until the upgrade.
struct MapOfProtocol8 {
    std::vector<SetBack> set_back;
    std::vector<BoxId> interrupted_drains;  // These were taken down while draining, and go on with that if they return.
    wire::Tail<MapOfProtocol9> since_9;
    friend bool operator==(const MapOfProtocol8&, const MapOfProtocol8&) = default;
};

struct Map {
    std::uint64_t version = 0;
    LaneId lanes = 1;
    std::vector<Box> boxes;
    std::vector<ShardPlan> shards;
    std::uint32_t founding = 0;   // Raised each time that the map store is founded afresh.
    std::uint64_t proposal = 0;   // Drawn at random by whoever proposed this version.
    std::uint32_t failovers = 0;  // How often a box has been taken down, over the cluster's life.
    std::vector<ShardId> lost;    // Shards whose disks have all answered, and lack part of the log, in order.
    Modules modules;
    std::vector<Token> tokens;
    std::vector<std::uint64_t> changes_made;  // The ids of the latest operator's changes, so that none is made twice.
    // Drawn at the very first founding. Founders that all lost their disks, and began again, have another.
    std::uint64_t origin = 0;
    std::uint8_t spares = 1;  // Members that a shard has beyond the three that a commit needs. Two need protocol 9.
    // The version in which boxes were last named as gone. If they run on, they have a lower one, and clients leave
    // them.
    std::uint64_t history = 0;
    bool site_etcd = false;       // The operator runs the etcd that holds this.
    std::uint32_t takeovers = 0;  // How often a shard's primary has been replaced without its asking.
    Splits splits;
    std::uint32_t standbys = 0;           // So many of the last `shards` own nothing yet. They are the next children.
    std::uint32_t shards_wanted = 0;      // By an operator, or for the cluster's growth.
    std::uint32_t nodes_planned_for = 0;  // How many there were when that was last considered.
    Protocol protocol = newest_protocol;
    std::vector<Erasure> erasures;  // The latest of each shard that has had one.
    wire::Tail<MapOfProtocol8> later;

    // Of those that own a range.
    [[nodiscard]] std::uint32_t shard_count() const { return static_cast<std::uint32_t>(shards.size()) - standbys; }
    [[nodiscard]] std::span<const ShardPlan> owning_shards() const { return {shards.data(), shard_count()}; }
    [[nodiscard]] std::uint32_t first_shard_count() const {
        return shard_count() - static_cast<std::uint32_t>(splits.size());
    }
    [[nodiscard]] Layout layout() const { return Layout(first_shard_count(), splits); }
    [[nodiscard]] std::size_t members_per_shard() const { return copies_per_shard + spares; }
    // A shard with no spare has a fourth member for as long as a move or a slow repair takes.
    [[nodiscard]] std::size_t member_limit() const { return std::max(members_per_shard(), copies_per_shard + 1); }
    [[nodiscard]] std::size_t executing_per_shard() const {
        return copies_per_shard - (later.since_9.has_one_backup ? 1 : 0);
    }
    // Whether that box is one of the members that are to run the shard's handlers. The others are spares, which only
    // log. A box takes a while to follow a change of this.
    [[nodiscard]] bool executes(ShardId shard, BoxId box) const {
        const Members& members = shards[shard].members();
        const auto first = std::span(members).first(std::min(members.size(), executing_per_shard()));
        return std::ranges::count(first, box, &Member::box) != 0;
    }
    [[nodiscard]] bool is_set_back(ShardId shard) const {
        return std::ranges::count(later.set_back, shard, &SetBack::shard) != 0;
    }
    [[nodiscard]] const MapOfProtocol10& since_10() const { return later.since_9.since_10; }
    [[nodiscard]] MapOfProtocol10& since_10() { return later.since_9.since_10; }
    [[nodiscard]] const MapOfProtocol11& since_11() const { return since_10().since_11; }
    [[nodiscard]] MapOfProtocol11& since_11() { return since_10().since_11; }
    [[nodiscard]] const MapOfProtocol12& since_12() const { return since_11().since_12; }
    [[nodiscard]] MapOfProtocol12& since_12() { return since_11().since_12; }
    // Null if none is set.
    [[nodiscard]] const Login* login() const {
        const std::optional<Login>& set = since_11().login;
        return set ? &*set : nullptr;
    }
    // From this epoch on, the shard may give out the numbers of records that readers have seen in another history.
    [[nodiscard]] Epoch numbers_again_from(ShardId shard) const {
        const std::vector<Epoch>& on_copies = since_10().epochs_on_copies;
        return std::max(shards[shard].forked, shard < on_copies.size() ? on_copies[shard] : Epoch{});
    }
    [[nodiscard]] bool has_admitted(BoxId box, std::uint64_t incarnation) const {
        return box < boxes.size() && boxes[box].incarnation == incarnation;
    }
    [[nodiscard]] bool has_removed(BoxId box) const {
        return box < boxes.size() && boxes[box].state == BoxState::removed;
    }
    [[nodiscard]] std::uint64_t removed_count() const {
        return static_cast<std::uint64_t>(std::ranges::count(boxes, BoxState::removed, &Box::state));
    }
    // A removed box knows the salt of sessions, so none is valid until that has been drawn again.
    [[nodiscard]] bool needs_new_pass_salt() const { return since_10().removed_before_salt < removed_count(); }
    [[nodiscard]] const Parting& parting() const { return later.since_9.parting; }
    [[nodiscard]] bool is_held() const { return parting().is_held; }
    // It takes no message and fires no timer.
    [[nodiscard]] bool stands_still(ShardId shard) const { return is_held() || is_set_back(shard); }
    [[nodiscard]] std::uint64_t latest_origin() const { return parting().recovery == 0 ? origin : parting().origin; }
    [[nodiscard]] bool has_parted_from(BoxId box) const { return std::ranges::count(parting().left, box) != 0; }
    [[nodiscard]] bool has_other_origin_than(const Map& other) const {
        return origin != 0 && other.origin != 0 && origin != other.origin;
    }
    // Whether that box, whose newest map is `own` or null, is of another cluster, as on the other side of a parting.
    [[nodiscard]] bool is_foreign_to(BoxId box, const Map* own) const {
        if (has_parted_from(box) || (since_10().is_for_removed_box && !has_removed(box))) return true;
        return own != nullptr && (own->parting().recovery > parting().recovery || has_other_origin_than(*own));
    }
    [[nodiscard]] bool is_born_in_place(ShardId shard) const {
        return shard < shards.size() && shard + later.since_9.children.size() >= shards.size();
    }
    // Such a child, from when it is added as a standby until it is whole.
    [[nodiscard]] bool is_being_born(ShardId shard) const {
        return is_born_in_place(shard) && shards[shard].birth == Birth::awaited;
    }
    // These two are only for such a child.
    [[nodiscard]] const ChildInPlace& child(ShardId shard) const {
        return later.since_9.children[shard + later.since_9.children.size() - shards.size()];
    }
    [[nodiscard]] ShardId parent_of(ShardId shard) const { return child(shard).parent; }
    [[nodiscard]] LaneId lane_of(ShardId shard) const {
        return is_born_in_place(shard) ? child(shard).lane : static_cast<LaneId>(shard % lanes);
    }
    friend bool operator==(const Map&, const Map&) = default;
};

using MapPtr = std::shared_ptr<const Map>;

}  // namespace tandem
