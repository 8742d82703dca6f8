#include "runtime/split/seeds_of_0_5.hpp"

#include "runtime/consume/saving.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/estate.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t most_parts = 4096;
constexpr std::size_t smallest_part = 256 * limits::kib;

std::string make_seed(Turn& turn, Range of_child) {
    ShardState& parent = turn.shard;
    std::unique_ptr<Consumers> consumers =
        consumers_with_records_of(turn, [&](ByteView process) { return of_child.contains(point_of(process)); });
    parent.consumers.swap(consumers);
    Buffer seed = begin_estate(parent);
    const std::vector<BlockPtr> blocks = blocks_made_from(parent, LogIndex{});
    parent.consumers.swap(consumers);

    for (const BlockPtr& block : blocks) save_record(*block, seed);
    for (KeyNumber key = parent.keys.first_number(); key < parent.keys.end_number(); ++key)
        save_record(parent.keys, key, seed);
    for (std::uint32_t place = 0; place < parent.processes.size(); ++place) {
        const std::string_view name = parent.processes.name_at(place);
        if (of_child.contains(point_of(name))) {
            save_record(parent.processes, place, parent.ran, seed);
        } else {
            save_record(Process{.name = std::string(name), .place = place}, parent.ran, seed);
        }
    }
    return end_estate(std::move(seed));
}

void plant_seed(Turn& turn, const std::string& seed) {
    load_estate(turn, seed);
    shed(turn);
    for (std::size_t place = turn.shard.processes.size(); place-- > 0;) cancel_debts(turn, place);
}

}  // namespace

void bequeath_seed(Turn& turn) {
    std::optional<Splitting::Bequest> bequest = std::exchange(turn.shard.splitting->bequest, std::nullopt);
    if (!bequest) return;
    bequest->seed = make_seed(turn, turn.layout().range_of(bequest->child));
    turn.shard.splitting->bequest = std::move(bequest);
    if (turn.outputs != nullptr) append_seed(turn.shard, *turn.outputs);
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
    if (!is_unborn(turn.shard, turn.workspace)) return;
    Splitting::Arrival& arrival = splitting_of(turn).arrival;
    if (part.offset == 0) arrival = {part.checksum};
    if (part.checksum != arrival.checksum || part.offset != arrival.bytes.size()) return;
    arrival.bytes += part.bytes;
    if (arrival.bytes.size() < part.total) return;
    plant_seed(turn, std::exchange(arrival.bytes, {}));
    begin_as_heir(turn);
}

// If the child had confirmed its seed, that is gone, and the child gets one without processes.
void on_reseed(Turn& turn, const event::Reseed& reseed) {
    if (reseed.child <= turn.shard.id || turn.layout().edition_of(turn.shard.id) != reseed.child) return;
    const std::optional<Splitting::Bequest>& bequest = splitting_of(turn).bequest;
    if (bequest && !bequest->seed.empty()) return;
    begin_bequest(turn, reseed.child);
    bequeath_seed(turn);
}

}  // namespace tandem::runtime
