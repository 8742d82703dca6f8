#include "cluster/map/map_of_0_4.hpp"

#include <boost/container/static_vector.hpp>

#include "base/wire.hpp"

namespace tandem {
namespace {

// These are the released encoding, so they never change.
struct OldMember {
    BoxId box = 0;
    bool complete = false;
};

struct OldPlan {
    Epoch epoch{};
    Epoch reign{};
    std::uint8_t phase = 0;  // Unborn, running or recovering.
    boost::container::static_vector<OldMember, 4> members;
    std::vector<BoxId> keepers;
    bool forced = false;
};

struct OldBox {
    std::string name;
    std::string address;
    std::uint16_t port = 0;
    std::uint64_t incarnation = 0;
    BoxState state = BoxState::down;
    BoxFault fault = BoxFault::none;
    std::uint8_t strikes = 0;
    WallTime since;
};

struct OldToken {
    std::string name;
    std::string hash;
    TokenRole role = TokenRole::read;
    std::string prefix;
};

struct OldMap {
    std::uint64_t version = 0;
    std::uint64_t epoch_version = 0;
    LaneId lanes = 1;
    std::vector<OldBox> boxes;
    std::vector<OldPlan> shards;
    std::uint32_t founding = 0;
    std::uint64_t proposal = 0;
    std::uint32_t failovers = 0;
    std::vector<ShardId> lost;
    std::string first_module;
    std::string current_module;
    std::string deploying_module;
    std::vector<std::string> known_modules;
    std::vector<OldToken> tokens;
    std::vector<std::uint64_t> changes_made;
    std::uint64_t origin = 0;
};

// Every box restarts, so the first claim hears every disk that may hold part of the shard, as 0.4.0's recovery did.
ShardPlan convert(const OldPlan& old) {
    if (old.phase == 0) return {};
    ShardPlan plan{.epoch = old.epoch, .may_lose = old.forced};
    plan.led = Term{1};
    LineUp& all = plan.line_ups.emplace_back();
    for (const OldMember& member : old.members) all.members.push_back({.box = member.box, .has_held = member.complete});
    for (const BoxId keeper : old.keepers) {
        if (all.find(keeper) == nullptr) all.members.push_back({.box = keeper, .has_held = true});
    }
    constexpr std::size_t kept_members = copies_per_shard + 1;
    if (all.members.size() <= kept_members) return plan;
    plan.epoch = next(plan.epoch);
    const LineUp current{plan.epoch, {all.members.begin(), all.members.begin() + kept_members}};
    plan.line_ups.push_back(current);
    return plan;
}

}  // namespace

std::optional<Map> convert_map_of_0_4(ByteView plain) {
    const auto old = wire::decode<OldMap>(plain);
    if (!old) return std::nullopt;
    Map map;
    map.protocol = first_rolling_protocol;  // A coordinator raises it, as it does for 0.5.0.
    map.version = old->version;
    map.lanes = old->lanes;
    const bool has_run = std::ranges::any_of(old->boxes, [](const OldBox& box) { return box.incarnation != 0; });
    for (const OldBox& box : old->boxes) {
        map.boxes.push_back({.name = box.name,
                             .address = box.address,
                             .port = box.port,
                             .incarnation = box.incarnation,
                             .state = box.state,
                             .fault = box.fault,
                             .strikes = box.strikes,
                             .since = box.since,
                             .enlisted = !has_run || (box.incarnation != 0 && box.state != BoxState::drained)});
    }
    for (const OldPlan& plan : old->shards) map.shards.push_back(convert(plan));
    map.founding = old->founding;
    map.proposal = old->proposal;
    map.failovers = old->failovers;
    map.lost = old->lost;
    map.modules.first = old->first_module;
    map.modules.current = old->current_module;
    map.modules.deploying = old->deploying_module;
    map.modules.known = old->known_modules;
    for (const OldToken& token : old->tokens)
        map.tokens.push_back({.name = token.name, .hash = token.hash, .role = token.role, .prefix = token.prefix});
    map.changes_made = old->changes_made;
    map.origin = old->origin;
    return map;
}

}  // namespace tandem
