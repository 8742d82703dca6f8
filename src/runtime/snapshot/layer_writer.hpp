// Writes one layer of a snapshot into a bin, a piece at a time, while the shard goes on executing. The layer still
// stands for the place in the log at which it began, because whatever is about to change is saved first.
#pragma once

#include <deque>

#include "base/running_hash.hpp"
#include "protocol/shelf.hpp"
#include "runtime/snapshot/change_history.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class LayerWriter {
public:
    // Tables above this size hold a backlog of sends.
    static constexpr std::size_t large_table_bytes = std::size_t{2} << 20U;

    // `tables` are the shard's as they are now. The shard must outlive the writer.
    // `blocks` are those of its backlogs that the layer is to have.
    LayerWriter(ShardState& shard, Buffer tables, Changes contents, std::vector<BlockPtr> blocks, BinNumber bin,
                std::size_t piece_bytes);

    // It leaves out what has been saved already, or is not part of the layer.
    void save_process(std::size_t place);
    // True once the whole layer is in the bin.
    bool write_piece(NodeShelf& shelf);
    [[nodiscard]] Shelved written() const { return written_; }
    [[nodiscard]] wire::Fixed64 digest() const { return wire::Fixed64{digest_}; }
    // False once it has saved a state that might not load. The layer must then not be used.
    [[nodiscard]] bool is_loadable() const { return is_loadable_; }

private:
    // `write` appends the head, or one record.
    template <class Write>
    void add(Write&& write);
    [[nodiscard]] bool has_saved_all() const {
        return blocks_.empty() && next_key_ == keys_.end() && !unsaved_.first_from(next_place_);
    }
    void plan_reads();
    void prefetch_ahead_of(std::size_t place);
    void save_piece();
    void shelve_piece(NodeShelf& shelf);

    ShardState& shard_;
    const std::vector<ModuleHash> modules_;
    const std::size_t piece_bytes_;
    const bool tries_loading_;
    bool is_loadable_ = true;
    PlaceSet unsaved_;
    std::size_t prefetched_until_ = 0;
    std::size_t next_place_ = 0;          // None below it is unsaved.
    std::vector<std::uint32_t> on_disk_;  // Places, of which some may have been saved since.
    const KeyPages keys_;
    KeyNumber next_key_ = keys_.first();
    std::vector<BlockPtr> blocks_;  // Unsaved.
    // Saved, but not yet in the bin. A process is saved in one call, so a piece may be far above `piece_bytes_`.
    std::deque<Buffer> pieces_;
    RunningHash checksum_;
    std::uint64_t digest_ = 0;  // A sum, since the order of the records depends on timing.
    Shelved written_;
};

}  // namespace tandem::runtime
