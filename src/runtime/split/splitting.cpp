#include "runtime/split/splitting.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "runtime/execute/turn.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/seed.hpp"

namespace tandem::runtime {
namespace {

// A seed's parts are numbered below every other send, so that they come first on their channel.
constexpr SendNumber last_seed_number = (SendNumber{1} << 40U) - 1;
constexpr std::size_t most_parts = 4096;
constexpr std::size_t smallest_part = 256 * limits::kib;

Splitting& splitting_of(Turn& turn) {
    auto& splitting = turn.shard.splitting;
    if (!splitting) splitting = std::make_unique<Splitting>(Splitting{turn.workspace.first_layout});
    return *splitting;
}

bool awaits_seed(const ShardState& shard, const Workspace& workspace) {
    return shard.id >= layout_of(shard, workspace).size();
}

void fork(Turn& turn, ShardId child) {
    TANDEM_RARE("a shard forks");
    ShardState& shard = turn.shard;
    // The rest of the backup's stream would come to the parent alone.
    if (shard.hold && shard.hold->phase == Hold::Phase::loading && shard.hold->received != 0)
        shard.hold->phase = Hold::Phase::failed;
    Splitting& splitting = *shard.splitting;
    splitting.bequest.reset();
    std::string seed = make_seed(turn, splitting.layout.range_of(child));
    splitting.bequest = {child, shard.position.index, shard.outbox.closing_number(), std::move(seed)};
    if (turn.outputs != nullptr) append_seed(shard, *turn.outputs);
    // So that something is to be confirmed, even if nothing else was on its way.
    turn.post(letter::Handover{.shard = child, .held = {.all = true}});
}

void begin_to_own(Turn& turn) {
    const Layout& layout = turn.layout();
    if (turn.shard.id < layout.first_count() || turn.shard.id >= layout.size())
        throw std::runtime_error("a split does not name this shard as its child");
    turn.shard.taken.note(layout.splits()[turn.shard.id - layout.first_count()].parent, last_seed_number);
    turn.has_inherited = true;
}

}  // namespace

const Layout& layout_of(const ShardState& shard, const Workspace& workspace) {
    return shard.splitting ? shard.splitting->layout : workspace.first_layout;
}

void on_split(Turn& turn, const event::Split& split) {
    ShardState& shard = turn.shard;
    Splitting& splitting = splitting_of(turn);
    Layout after(splitting.layout.first_count(), split.splits);
    if (after.size() < splitting.layout.size() || after.size() <= shard.id)
        throw std::runtime_error("a Split is malformed");
    const bool was_seeded = !awaits_seed(shard, turn.workspace);
    shard.outbox.pack_all();
    const Layout before = std::exchange(splitting.layout, std::move(after));
    const Edition edition = splitting.layout.edition_of(shard.id);
    // An orphan that has split has nothing to bequeath, but its latest child may be waiting for a seed.
    const bool starts_empty = split.is_orphan && !was_seeded;
    const bool may_fork = was_seeded || (starts_empty && shard.protocol >= protocol_of_true_answers);
    if (starts_empty) run_first_module(shard, turn.workspace);
    const bool has_split = may_fork && edition != before.edition_of(shard.id);
    if (shard.cuts) shard.cuts->end_unsealed();
    if (has_split) fork(turn, edition);
    apply_debts(turn, shard.outbox.readdress(before, splitting.layout, turn.workspace.spill, turn.outputs));
    if (has_split) shed(turn);
    if (!split.is_orphan) return;
    TANDEM_RARE("a child goes on without its parent's half");
    splitting.arrival = {};
    splitting.held = {};
    begin_to_own(turn);
}

void on_new_splits(Turn& turn, const event::NewSplits& news) {
    TANDEM_RARE("a shard is told only of the new splits");
    Splits splits = turn.layout().splits();
    // A copy with an older program could not have read it, so none may take it.
    if (turn.shard.protocol < protocol_of_new_splits || splits.size() < news.known)
        throw std::runtime_error("a NewSplits is out of place");
    splits.resize(news.known);
    splits.insert(splits.end(), news.splits.begin(), news.splits.end());
    on_split(turn, {std::move(splits)});
}

// If the child had confirmed its seed, that is gone, and the child gets one without processes.
void on_reseed(Turn& turn, const event::Reseed& reseed) {
    if (reseed.child <= turn.shard.id || turn.layout().edition_of(turn.shard.id) != reseed.child) return;
    const std::optional<Splitting::Bequest>& bequest = splitting_of(turn).bequest;
    if (!bequest || bequest->seed.empty()) fork(turn, reseed.child);
}

// Copies of a process that is not deterministic save different bytes, so each primary sends the whole seed afresh,
// under higher numbers than the one before.
void append_seed(const ShardState& shard, Buffer& outputs) {
    if (!shard.splitting || !shard.splitting->bequest) return;
    const Splitting::Bequest& bequest = *shard.splitting->bequest;
    const ByteView seed = bequest.seed;
    const std::size_t part_bytes = std::max(smallest_part, seed.size() / most_parts + 1);
    SendNumber number = (shard.position.index - bequest.forked_at) * most_parts;
    letter::Seed part{.checksum = wire::Fixed64{hash64(seed)}, .total = seed.size()};
    for (Buffer parcel; part.offset < seed.size(); part.offset += part_bytes, parcel.clear()) {
        part.bytes = seed.substr(part.offset, part_bytes);
        wire::put_frame<letter::Any>(parcel, part);
        wire::put_frame<output::Any>(outputs, output::Send{bequest.child, ++number, parcel.view()});
    }
}

void on_seed(Turn& turn, const letter::Seed& part) {
    if (!awaits_seed(turn.shard, turn.workspace)) return;
    Splitting::Arrival& arrival = splitting_of(turn).arrival;
    if (part.offset == 0) arrival = {part.checksum};
    if (part.checksum != arrival.checksum || part.offset != arrival.bytes.size()) return;
    arrival.bytes += part.bytes;
    if (arrival.bytes.size() < part.total) return;
    plant_seed(turn, std::exchange(arrival.bytes, {}));
    turn.shard.splitting->held.all = !TANDEM_PLANTED("child-sends-at-once");
    begin_to_own(turn);
}

void hand_over(Turn& turn, const event::Confirmed& confirmed) {
    std::optional<Splitting::Bequest>& bequest = turn.shard.splitting->bequest;
    if (!bequest || confirmed.through < bequest->through) return;
    std::vector<ShardId> held;
    for (const auto& [to, first_unconfirmed] : confirmed.lagging) {
        if (first_unconfirmed <= bequest->through) held.push_back(to);
        // A child that is set back takes its seed and nothing more, until erasures that wait for this are done.
        if (to == bequest->child && first_unconfirmed > last_seed_number && turn.shard.protocol >= protocol_of_0_6)
            bequest->seed = std::string();
    }
    if (std::ranges::count(held, bequest->child) == 0) bequest->seed = std::string();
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
            awaits_seed(shard, workspace), shard.splitting ? shard.splitting->held : HeldSends{}};
}

bool is_in_a_split(const ShardState& shard, const Workspace& workspace) {
    return !ownership_of(shard, workspace).is_whole() || (shard.splitting && shard.splitting->bequest);
}

void save_splitting(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.splitting != nullptr);
    if (!shard.splitting) return;
    const auto& [layout, bequest, arrival, held] = *shard.splitting;
    wire::put(out, layout.splits(), bequest, arrival, held);
}

void load_splitting(ShardState& shard, wire::Reader& in, const Workspace& workspace) {
    if (!in.get<bool>()) return;
    shard.splitting = std::make_unique<Splitting>(Splitting{Layout(workspace.first_layout.size(), in.get<Splits>()),
                                                            in.get<std::optional<Splitting::Bequest>>(),
                                                            in.get<Splitting::Arrival>(), in.get<HeldSends>()});
}

}  // namespace tandem::runtime
