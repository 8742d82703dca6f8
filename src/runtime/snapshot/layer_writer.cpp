#include "runtime/snapshot/layer_writer.hpp"

#include <boost/container/static_vector.hpp>

#include "base/hash.hpp"
#include "runtime/consume/saving.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/loadability.hpp"
#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {

template <class Write>
void LayerWriter::add(Write&& write) {
    if (pieces_.empty() || pieces_.back().size() >= piece_bytes_) pieces_.emplace_back().reserve(2 * piece_bytes_);
    Buffer& piece = pieces_.back();
    const std::size_t start = piece.size();
    write(piece);
    digest_ += hash64(piece.view().substr(start));
}

LayerWriter::LayerWriter(ShardState& shard, Buffer tables, Changes contents, std::vector<BlockPtr> blocks,
                         BinNumber bin, std::size_t piece_bytes)
    : shard_(shard),
      modules_(shard.ran),
      piece_bytes_(piece_bytes),
      tries_loading_(shard.states_tried_at != shard.position.index),
      unsaved_(std::move(contents.processes)),
      keys_(shard.keys.pages().from(contents.first_key)),
      blocks_(std::move(blocks)),
      written_{bin} {
    // The table may have shrunk since some of them changed.
    for (auto gone = unsaved_.first_from(shard.processes.size()); gone; gone = unsaved_.first_from(*gone)) {
        unsaved_.erase(*gone);
    }
    plan_reads();
    if (tables.size() <= large_table_bytes) {
        add([&](Buffer& out) { wire::put(out, snapshot_format, LayerHead{modules_, tables.view()}); });
        return;
    }
    // The same bytes, without a second copy in memory.
    add([&](Buffer& out) { wire::put(out, snapshot_format, modules_, tables.size()); });
    digest_ += hash64(tables.view());
    pieces_.push_back(std::move(tables));
}

void LayerWriter::save_process(std::size_t place) {
    if (!unsaved_.contains(place)) return;
    unsaved_.erase(place);
    // One at rest was loaded on trial then.
    if (is_loadable_ && tries_loading_ && !shard_.processes.rests(place)) {
        shard_.processes.peek(place, [&](const Process& awake) {
            bool* const is_loadable = may_prove_unloadable(awake) ? &is_loadable_ : nullptr;
            add([&](Buffer& out) { save_record(awake, modules_, out, is_loadable); });
        });
    } else {
        add([&](Buffer& out) { save_record(shard_.processes, place, modules_, out); });
    }
    shard_.processes.note_saved(place);
}

// A few are fetched at once. Many are saved first, a run at a time.
void LayerWriter::plan_reads() {
    constexpr std::size_t few = 256;
    const ProcessTable& processes = shard_.processes;
    if (!processes.any_is_on_disk() && !processes.any_is_buried()) return;
    for (auto place = unsaved_.first_from(0); place; place = unsaved_.first_from(*place + 1)) {
        if (processes.is_on_disk(*place)) on_disk_.push_back(static_cast<std::uint32_t>(*place));
    }
    if (on_disk_.size() > few) return processes.sort_as_stored(on_disk_);
    for (const std::uint32_t place : std::exchange(on_disk_, {})) processes.prefetch(place);
}

// The processor cannot foresee where the next record lies.
void LayerWriter::prefetch_ahead_of(std::size_t place) {
    if (place < prefetched_until_) return;
    const ProcessTable& processes = shard_.processes;
    boost::container::static_vector<std::size_t, 32> places;
    for (std::optional next = place; next && places.size() < places.capacity(); next = unsaved_.first_from(*next + 1))
        places.push_back(*next);
    prefetched_until_ = places.back() + 1;
    for (const std::size_t each : places) processes.prefetch_home_at(each);
    for (const std::size_t each : places) {
        if (!processes.is_on_disk(each)) processes.prefetch(each);
    }
    for (const std::size_t each : places) processes.prefetch_state(each);
}

bool LayerWriter::write_piece(NodeShelf& shelf) {
    if (pieces_.size() <= 1) save_piece();
    shelve_piece(shelf);
    if (!pieces_.empty() || !has_saved_all()) return false;
    const std::string length = wire::encode(wire::Fixed64{written_.size});
    checksum_.add(length);
    shelf.append(written_, length + wire::encode(wire::Fixed64{checksum_.value()}));
    return true;
}

void LayerWriter::save_piece() {
    while (pieces_.empty() || pieces_.back().size() < piece_bytes_) {
        if (next_key_ < keys_.end()) {
            add([&](Buffer& out) { save_record(keys_, next_key_++, out); });
        } else if (!on_disk_.empty()) {
            save_process(shard_.processes.take_as_stored(on_disk_));
        } else if (const std::optional<std::size_t> place = unsaved_.first_from(next_place_)) {
            prefetch_ahead_of(*place);
            save_process(next_place_ = *place);
        } else if (!blocks_.empty()) {
            add([&](Buffer& out) { save_record(*blocks_.back(), out); });
            blocks_.pop_back();
        } else {
            return;
        }
    }
}

void LayerWriter::shelve_piece(NodeShelf& shelf) {
    if (pieces_.empty()) return;
    const ByteView bytes = pieces_.front().view().substr(0, 2 * piece_bytes_);
    checksum_.add(bytes);
    shelf.append(written_, bytes);
    pieces_.front().consume(bytes.size());
    if (pieces_.front().empty()) pieces_.pop_front();
}

}  // namespace tandem::runtime
