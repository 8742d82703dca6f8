// Takes the snapshots of one copy of a shard. It knows what has changed since the last one that was saved,
// chooses between an increment and a new base, and says when replaying the log since then would take too long.
// All of this depends on timing, and none of it affects execution.
#pragma once

#include <optional>

#include "runtime/node_core.hpp"
#include "runtime/snapshot/layer_writer.hpp"
#include "runtime/snapshot/layers.hpp"

namespace tandem::runtime {

class Snapshotter final : private ChangeWatcher {
public:
    // The shard has just been loaded from layers of those sizes. It must outlive this.
    Snapshotter(ShardState& shard, LayerSizes loaded, const SnapshotOptions& options);
    Snapshotter(const Snapshotter&) = delete;
    Snapshotter& operator=(const Snapshotter&) = delete;
    ~Snapshotter() override;

    // Between two entries, and not while another is being taken.
    void begin(const to_node::TakeSnapshot& order);
    [[nodiscard]] bool is_taking() const { return writer_.has_value(); }
    [[nodiscard]] BinNumber bin() const { return taking_.state.bin; }
    // Returns the report, which lacks its generation, with the last piece.
    std::optional<from_node::Snapshot> write_piece(NodeShelf& shelf);

    // How long the node may spend on the shard's entries before a snapshot is due.
    [[nodiscard]] Duration longest_replay() const;

private:
    void before_process_changes(std::size_t place) override;
    void before_key_changes(KeyNumber key) override;
    void before_key_expires(KeyNumber key) override;
    [[nodiscard]] std::uint64_t changed_bytes() const;

    ShardState& shard_;
    const SnapshotOptions options_;

    // Of the snapshot that was last saved or loaded.
    Position saved_at_;
    LayerSizes saved_sizes_;
    // What has changed since, apart from what the table has yet to hand over, and about how large that is.
    PlaceSet changed_;
    std::uint64_t changed_process_bytes_ = 0;
    KeyNumber first_changed_key_;

    std::optional<LayerWriter> writer_;
    from_node::Snapshot taking_;
    bool is_to_save_ = false;
};

}  // namespace tandem::runtime
