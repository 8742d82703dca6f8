#include "runtime/split/splitting.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "runtime/execute/turn.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/old_rules.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/estate.hpp"
#include "runtime/split/half.hpp"

namespace tandem::runtime {
namespace {

// A shard that a recovery has set back can meet a split that a release before 0.6.0 made. That child is whole already.
enum class Manner : std::uint8_t { in_place, long_ago };

// No send has so low a number.
constexpr SendNumber before_all_sends = (SendNumber{1} << 40U) - 1;

// A place in a snapshot, where a child of a release before 0.6.0 gathered its processes.
struct SeedArrival {
    wire::Fixed64 checksum{};
    ByteView bytes;
};

void begin_to_own(Turn& turn) {
    const Layout& layout = turn.layout();
    if (turn.shard.id < layout.first_count() || turn.shard.id >= layout.size())
        throw std::runtime_error("a split does not name this shard as its child");
    turn.shard.taken.note(layout.splits()[turn.shard.id - layout.first_count()].parent, before_all_sends);
    turn.has_inherited = true;
}

void begin_as_heir(Turn& turn) {
    turn.shard.splitting->held.all = !TANDEM_PLANTED("child-sends-at-once");
    begin_to_own(turn);
}

Splitting& splitting_of(Turn& turn) {
    auto& splitting = turn.shard.splitting;
    if (!splitting) splitting = std::make_unique<Splitting>(Splitting{turn.workspace.first_layout});
    return *splitting;
}

void begin_bequest(Turn& turn, ShardId child) {
    TANDEM_RARE("a shard forks");
    ShardState& shard = turn.shard;
    // The rest of the backup's stream would come to the parent alone.
    if (shard.hold && shard.hold->phase == Hold::Phase::loading && shard.hold->received != 0)
        shard.hold->phase = Hold::Phase::failed;
    shard.splitting->bequest = {child, shard.position.index, shard.outbox.closing_number()};
    // So that something is to be confirmed, even if nothing else was on its way.
    turn.post(letter::Handover{.shard = child, .held = {.all = true}});
}

void divide(Turn& turn, ShardId child) {
    Splitting& splitting = *turn.shard.splitting;
    std::optional<Splitting::Bequest> bequest = std::exchange(splitting.bequest, std::nullopt);  // Not the child's.
    splitting.half = set_aside_half(turn, child);
    splitting.bequest = std::move(bequest);
    splitting.is_child_dependent = true;
}

Splits splits_after(const Turn& turn, std::uint32_t known, const Splits& news) {
    Splits splits = turn.layout().splits();
    if (splits.size() < known) throw std::runtime_error("a split is out of place");
    splits.resize(known);
    splits.insert(splits.end(), news.begin(), news.end());
    return splits;
}

void follow_splits(Turn& turn, const Splits& splits, bool is_orphan, Manner manner) {
    ShardState& shard = turn.shard;
    Splitting& splitting = splitting_of(turn);
    Layout after(splitting.layout.first_count(), splits);
    if (after.size() < splitting.layout.size() || after.size() <= shard.id)
        throw std::runtime_error("a Split is malformed");
    const bool was_born = !is_unborn(shard, turn.workspace);
    shard.outbox.pack_all();
    const Layout before = std::exchange(splitting.layout, std::move(after));
    const Layout& layout = splitting.layout;
    const Edition edition = layout.edition_of(shard.id);
    // An orphan that has split has nothing to bequeath, but its latest child may be waiting for a half.
    const bool starts_empty = is_orphan && !was_born;
    const bool may_fork = was_born || starts_empty;
    if (starts_empty) run_first_module(shard, turn.workspace);
    // An orphan's edition also changes by its birth, to its own id.
    const bool has_child = edition > shard.id;
    const bool has_split = may_fork && has_child && edition != before.edition_of(shard.id);
    if (shard.cuts) shard.cuts->end_unsealed();
    if (has_split) {
        begin_bequest(turn, edition);
        if (manner == Manner::in_place) divide(turn, edition);
    }
    apply_debts(turn, shard.outbox.readdress(before, layout, turn.workspace.spill, turn.outputs));
    // A shard that a recovery has set back can have missed the births of earlier children too.
    const bool has_missed_births = was_born && layout.heirs_of(shard.id, before.size()).size() > 2;
    if (has_split && (manner == Manner::long_ago || has_missed_births)) shed(turn);
    if (!is_orphan) return;
    TANDEM_RARE("a child goes on without its parent's half");
    splitting.held = {};
    begin_to_own(turn);
}

}  // namespace

const Layout& layout_of(const ShardState& shard, const Workspace& workspace) {
    return shard.splitting ? shard.splitting->layout : workspace.first_layout;
}

bool is_unborn(const ShardState& shard, const Workspace& workspace) {
    return shard.id >= layout_of(shard, workspace).size();
}

void on_split(Turn& turn, const event::Split& split) {
    follow_splits(turn, split.splits, split.is_orphan, Manner::long_ago);
}

void on_split(Turn& turn, const event::NewSplits& news) {
    TANDEM_RARE("a shard is told only of the new splits");
    follow_splits(turn, splits_after(turn, news.known, news.splits), false, Manner::long_ago);
}

void on_split(Turn& turn, const event::SplitInPlace& split) {
    follow_splits(turn, splits_after(turn, split.known, split.splits), split.is_orphan, Manner::in_place);
}

void on_inherit(Turn& turn) {
    const auto half = turn.workspace.bequeathed.extract(turn.shard.id);
    if (half.empty() || !is_unborn(turn.shard, turn.workspace))
        throw std::runtime_error("its parent's half is not at hand");
    take_half(turn, *half.mapped());
    begin_as_heir(turn);
}

void on_release(Turn& turn) {
    splitting_of(turn).is_child_dependent = false;
}

bool may_take_snapshot(const ShardState& shard) {
    return !shard.splitting || !shard.splitting->is_child_dependent || TANDEM_PLANTED("parent-saves-past-its-split");
}

void hand_over(Turn& turn, const event::Confirmed& confirmed) {
    std::optional<Splitting::Bequest>& bequest = turn.shard.splitting->bequest;
    if (!bequest || confirmed.through < bequest->through) return;
    std::vector<ShardId> held;
    for (const auto& [to, first_unconfirmed] : confirmed.lagging) {
        if (first_unconfirmed <= bequest->through) held.push_back(to);
    }
    if (std::exchange(bequest->held, held) == held) return;
    turn.post(letter::Handover{.shard = bequest->child, .held = {.to = held}});
    if (!held.empty()) return TANDEM_RARE("a child holds its sends to a shard that lags");
    bequest.reset();
}

void on_handover(Turn& turn, const letter::Handover& handover) {
    HeldSends& held = splitting_of(turn).held;
    if (held.is_empty()) return;
    held = handover.held;
    turn.has_inherited = true;
}

Ownership ownership_of(const ShardState& shard, const Workspace& workspace) {
    const Layout& layout = layout_of(shard, workspace);
    return {static_cast<std::uint32_t>(layout.splits().size()), layout.edition_of(shard.id),
            is_unborn(shard, workspace), shard.splitting ? shard.splitting->held : HeldSends{},
            shard.splitting && shard.splitting->is_child_dependent};
}

bool is_handing_over(const ShardState& shard, const Workspace& workspace) {
    return !ownership_of(shard, workspace).is_whole() || (shard.splitting && shard.splitting->bequest);
}

bool is_in_a_split(const ShardState& shard, const Workspace& workspace) {
    return is_handing_over(shard, workspace) || (shard.splitting && shard.splitting->is_child_dependent);
}

void save_splitting(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.splitting != nullptr);
    if (!shard.splitting) return;
    const Splitting& splitting = *shard.splitting;
    wire::put(out, splitting.layout.splits(), splitting.bequest, SeedArrival{}, splitting.held);
}

void load_splitting(ShardState& shard, wire::Reader& in, const Workspace& workspace) {
    if (!in.get<bool>()) return;
    Layout layout(workspace.first_layout.size(), in.get<Splits>());
    auto bequest = in.get<std::optional<Splitting::Bequest>>();
    const auto arrival = in.get<SeedArrival>();
    if (!arrival.bytes.empty() || (bequest && !bequest->seed.empty())) throw OlderRulesNeeded();
    shard.splitting =
        std::make_unique<Splitting>(Splitting{std::move(layout), std::move(bequest), in.get<HeldSends>()});
}

}  // namespace tandem::runtime
