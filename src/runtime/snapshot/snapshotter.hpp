// Takes the snapshots of one copy of a shard. It knows what has changed since earlier places in the log,
// chooses between an increment and a new base, and says when replaying the log since then would take too long.
// All of this depends on timing, and none of it affects execution.
#pragma once

#include <optional>

#include "runtime/node_core.hpp"
#include "runtime/snapshot/layer_writer.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/recent_changes.hpp"

namespace tandem::runtime {

class Snapshotter final : private ChangeWatcher {
public:
    // The shard has just been loaded from layers of those sizes. It must outlive this.
    Snapshotter(ShardState& shard, LayerSizes loaded, const SnapshotOptions& options);
    Snapshotter(const Snapshotter&) = delete;
    Snapshotter& operator=(const Snapshotter&) = delete;
    ~Snapshotter() override;

    // So often a stretch of the history ends, so that another box is sent little more than it has missed.
    static constexpr std::uint64_t entries_in_stretch = 1024;
    void after_entry() {
        recent_.after_entry();
        if (++entries_ % entries_in_stretch == 0) end_stretch();
    }
    // Between two entries. Empty if this copy was loaded after that entry, or has yet to run it.
    std::optional<Changes> changes_after(LogIndex index);

    // Between two entries, and not while another is being taken.
    void begin(const to_node::TakeSnapshot& order);
    [[nodiscard]] bool is_taking() const { return writer_.has_value(); }
    // It has met a state that cannot be loaded, and keeps its bin until it can begin again (loadability.hpp).
    [[nodiscard]] bool is_waiting() const { return is_waiting_; }
    // After each entry, while it waits. True if it has begun again.
    bool try_to_begin_again();
    [[nodiscard]] BinNumber bin() const { return taking_.state.bin; }
    // Whether the latest had large tables. Those hold the backlogs of sends, and pass through memory whole.
    [[nodiscard]] bool had_large_tables() const { return had_large_tables_; }
    // Returns the report, which lacks its generation, with the last piece.
    std::optional<from_node::Snapshot> write_piece(NodeShelf& shelf);

    // How long the node may spend on the shard's entries before a snapshot is due.
    [[nodiscard]] Duration longest_replay() const;
    // True once, when kills have freed much of what is saved. A full disk may have no other cause for a snapshot.
    bool take_news_of_shrinking();

private:
    void end_stretch();
    std::optional<Changes> patch_for(ByteView list, Position& extends);
    [[nodiscard]] bool has_shrunk() const;
    [[nodiscard]] std::optional<Changes> increment_for(const to_node::TakeSnapshot& order,
                                                       std::size_t table_bytes) const;
    void before_process_changes(std::size_t place) override;
    void before_key_changes(KeyNumber key) override;
    [[nodiscard]] std::uint64_t unsaved_bytes() const;

    ShardState& shard_;
    const SnapshotOptions options_;

    std::uint64_t entries_ = 0;
    RecentChanges recent_{shard_};
    ChangeHistory history_;
    KeyNumber first_changed_key_;  // Since the history's end. The table knows the same of its processes.

    // Of the snapshot that was last saved or loaded, and then what has changed since, up to the history's end.
    Position saved_at_;
    LayerSizes saved_sizes_;
    Changes unsaved_;
    std::uint64_t unsaved_process_bytes_ = 0;  // An estimate, up to now.

    std::optional<LayerWriter> writer_;
    from_node::Snapshot taking_;
    LogIndex shrunk_at_{};  // To extend a spare's snapshot from before this would free nothing.
    bool has_told_of_shrinking_ = false;
    bool is_to_save_ = false;
    bool is_waiting_ = false;
    bool had_large_tables_ = false;
};

}  // namespace tandem::runtime
