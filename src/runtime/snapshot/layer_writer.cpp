#include "runtime/snapshot/layer_writer.hpp"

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

LayerWriter::LayerWriter(const ShardState& shard, Buffer tables, Changes contents, std::vector<BlockPtr> blocks,
                         BinNumber bin, std::size_t piece_bytes)
    : shard_(shard),
      modules_(shard.ran),
      piece_bytes_(piece_bytes),
      tries_loading_(shard.later.since_9.states_tried_at != shard.position.index),
      unsaved_(std::move(contents.processes)),
      next_key_(std::max(contents.first_key, shard.keys.first_number())),
      end_key_(shard.keys.end_number()),
      blocks_(std::move(blocks)),
      written_{bin} {
    // The table may have shrunk since some of them changed.
    for (auto gone = unsaved_.first_from(shard.processes.size()); gone; gone = unsaved_.first_from(*gone)) {
        unsaved_.erase(*gone);
    }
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
    shard_.processes.peek(place, [&](const Process& process) {
        const bool is_in_doubt = is_loadable_ && may_prove_unloadable(shard_, process) && tries_loading_;
        add([&](Buffer& out) { save_record(process, modules_, out, is_in_doubt ? &is_loadable_ : nullptr); });
    });
}

void LayerWriter::save_keys_through(KeyNumber last) {
    for (; next_key_ <= last && next_key_ < end_key_; ++next_key_)
        add([&](Buffer& out) { save_record(shard_.keys, next_key_, out); });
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
        if (next_key_ < end_key_) {
            save_keys_through(next_key_);
        } else if (const std::optional<std::size_t> place = unsaved_.first_from(next_place_)) {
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
