// What an operator can change in the map. A change is made whole or refused with a reason.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/wanted.hpp"
#include "cluster/map/map.hpp"

namespace tandem {

namespace change {

// The box takes the next BoxId, and is down until its host starts.
struct AddBox {
    std::string name;
    std::string address;
    std::uint16_t port = 0;
    std::string zone;
};

// Moves every copy off the box, which is then `drained` until its host restarts.
struct DrainBox {
    std::string name;
};

// For good. The box must be drained or down, and no shard may still need its disk.
struct RemoveBox {
    std::string name;
};

// Removes boxes whose disks will never return, and lets the shards that wait for them, or are lost, go on without.
struct Recover {
    std::vector<std::string> gone;
};

struct AddToken {
    Token token;
};

struct RevokeToken {
    std::string name;
};

// Makes the module known and `deploying`, unless another is. Once this is made, the deploy will happen.
struct BeginDeploy {
    std::string module;
    std::vector<std::string> drops;
    std::optional<std::string> replaces;  // Refused if neither this nor `module` is the current one.
};

// Makes the module that is being deployed the current one.
struct EndDeploy {
    std::string module;
    // Of a map that showed the deploy, so that a late request cannot end a later deploy of the same module.
    std::optional<std::uint64_t> version;
};

// From protocol 10 on, for a deploy that some shard has failed to prepare for. It becomes a deploy of the current
// module, which ends the waiting of the other shards.
struct TurnDeployBack {
    std::uint64_t began = 0;
    bool has_run_before = false;  // Its module.
};

// Shards split, in rounds, until there are at least so many.
struct SplitShards {
    std::uint32_t to = 0;
};

// Raises the cluster's protocol to its boxes' newest, if they all have the same.
struct Upgrade {};

// Has every box purge its files. The erasures' numbers are filled in.
struct Purge {
    std::vector<Erasure> erasures;
};

// Lets a shard that was set back serve again.
struct CaughtUp {
    SetBack shard;
};

// A Purge that also remembers the process, so that a recovery cannot bring it back.
struct PurgeProcess {
    Purge purge;
    ErasedProcess process;
};

// Lets a new cluster run that a recovery has made.
struct Release {
    std::uint32_t recovery = 0;  // As in Parting, so that a late request cannot release a later cluster.
};

// The token in the boxes' configurations has both of these names, unless an operator gives one to another token.
constexpr std::string_view first_token_name = "admin";
constexpr std::string_view first_token_alias = "~first";

// As RevokeToken, for a name that may mean the first token.
struct RevokeAdmin {
    std::string name;
    std::string first_token_hash;
};

struct EndSession {
    std::string token_hash;
    SessionId session;
};

// Members are added or dropped at the pace of moves.
struct SetSpares {
    std::uint8_t spares = 0;
    bool has_one_backup = false;  // As in MapOfProtocol9.
};

struct AddLimitedToken {
    AddToken add;
    TokenLimits limits;
};

// Adds the service, or replaces all that was said of it.
struct SetService {
    ServicePlace place;
};

struct RemoveService {
    std::string name;
};

// No shard splits while a backup is loading, since that is divided by the shards' ranges.
struct AdvanceRestore {
    static constexpr const char* awaits_splits = "shards are being split: restore once that has ended";

    RestoreStage to = RestoreStage::none;
};

// Adds a token whose secret depends on how many had been revoked.
struct AddSeededToken {
    AddLimitedToken limited;  // Its limits may be none.
    std::uint64_t tokens_revoked = 0;
};

// As RevokeAdmin. If that ends the first token, it also ends the sessions that were signed with it.
struct RevokeFirstToken {
    RevokeAdmin revoke;
    std::string pass_salt;
};

// Adds it, or replaces what was listed for its box.
struct ListKeyHolder {
    KeyHolder holder;
};

// Ends every session.
struct RenewPassSalt {
    std::string pass_salt;
    std::uint64_t removed = 0;  // Boxes, when it was drawn.
};

struct PurgeProcessWithRemains {
    PurgeProcess erasure;
    Remains remains;
};

// Adds a token that owns the producers of another. From `since::owned_producers` on.
struct AddTokenAs {
    AddSeededToken seeded;
    std::string owner;
};

// Has every gateway guard an erased name, or with none, all those in the ledger that a restore has brought.
// This and the next two are from `since::guarded_erasures` on.
struct GuardName {
    std::optional<wire::Fixed64> hash;
};

struct ListBackupPlace {
    BackupPlace place;
};

// Says which secrets a removed box has. With none, it says that nobody can have its files.
struct NoteExposure {
    ExposedBox exposed;
};

// For a cluster that takes the place of another history, whose plain ids devices have kept.
struct KeepIdsAbove {
    std::uint64_t plain_id = 0;
};

// Adds a token with a priority or a rate, which may stand for another too. From `since::token_shares` on.
struct AddTokenWithShare {
    AddTokenAs add;  // With no owner if it stands for none.
    TokenShare share;
};

// Sets the provider of signed tokens, or replaces all that was said of it. These four are from `since::sign_on` on.
struct SetLogin {
    Login login;  // Its versions and the ids of its roles are filled in.
};

struct RemoveLogin {};

// Refused unless its `noted_in` is still the map's, so that a late answer of the provider undoes no later one.
struct NoteProvider {
    Provider provider;
};

struct EndPersonsSession {
    EndedPersonsSession session;
    WallTime now;
};

// Says where a box now is. From `since::moved_boxes` on.
struct MoveBox {
    BoxId box = 0;
    std::string zone;
};

using Any = std::variant<AddBox, DrainBox, RemoveBox, Recover, AddToken, RevokeToken, BeginDeploy, EndDeploy,
                         SplitShards, Upgrade, Purge, CaughtUp, PurgeProcess, Release, RevokeAdmin, EndSession,
                         SetSpares, SetService, RemoveService, AddLimitedToken, AdvanceRestore, AddSeededToken,
                         RevokeFirstToken, ListKeyHolder, TurnDeployBack, RenewPassSalt, PurgeProcessWithRemains,
                         AddTokenAs, GuardName, ListBackupPlace, NoteExposure, KeepIdsAbove, AddTokenWithShare,
                         SetLogin, RemoveLogin, NoteProvider, EndPersonsSession, MoveBox>;

}  // namespace change

// A change is asked for only while both of these hold.
struct ChangeTerms {
    IsWanted is_wanted = always_wanted;
    std::optional<CommandVersion> version;  // What `version_for` must give.
    // Whoever asks has shown a token from the map, which most boxes may have revoked unknown to this one.
    bool needs_majority = false;
};

// Two of the things that a Requester reports.
inline constexpr const char* change_is_overtaken = "unknown: another change of the same thing came first";
inline constexpr const char* change_is_pending =
    "unknown: the change is made, but too few disks have it yet; see `tandem status`";

struct ChangeResult {
    enum class Kind : std::uint8_t {
        made,
        refused,  // Nothing changed.
        unknown,  // No answer came in time. The change may yet be made.
    };
    Kind kind = Kind::made;
    std::string detail;  // Why, in words for an operator, unless the change was made.
    MapPtr map;          // If it was made, or is pending: a map that holds it.

    // It is in force, but a blackout could still undo it. Its kind is `unknown`.
    [[nodiscard]] bool is_pending() const { return kind == Kind::unknown && map != nullptr; }

    // From what a Requester reports, and the newest map.
    static ChangeResult of(const std::optional<std::string>& refusal, MapPtr newest) {
        if (!refusal) return {.map = std::move(newest)};
        if (*refusal == change_is_pending) return {Kind::unknown, *refusal, std::move(newest)};
        return {.kind = refusal->starts_with("unknown") ? Kind::unknown : Kind::refused, .detail = *refusal};
    }
};

// Returns why the change is refused, in which case the map is untouched. The map must already have its new version.
[[nodiscard]] std::optional<std::string> apply_change(Map& map, const change::Any& change);

// Whether it changes which tokens or sessions are valid.
[[nodiscard]] bool concerns_access(const change::Any& change);

// Why the map cannot hold this.
[[nodiscard]] std::optional<std::string> check_limits(const ServicePlace& place);

// The version of what the change is about. It is always zero for a change that does no harm if it comes late.
CommandVersion version_for(const Map& map, const change::Any& change);

// Among the boxes that have not been removed.
std::optional<BoxId> find_box(const Map& map, std::string_view name);
[[nodiscard]] bool is_a_majority(const Map& map, const std::vector<BoxId>& boxes);

// What a new cluster's map store starts with: every box down, and no shard placed yet.
Map first_map(std::vector<Box> founders, std::uint32_t shards, LaneId lanes, const std::string& module);

// What a fresh map store starts with, given the newest map that any box has. Its version and epochs are beyond
// any that the old store can have reached.
Map refounded(Map newest);

}  // namespace tandem
