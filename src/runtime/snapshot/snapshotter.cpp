#include "runtime/snapshot/snapshotter.hpp"

#include "runtime/consume/saving.hpp"
#include "runtime/snapshot/patch.hpp"
#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {

Snapshotter::Snapshotter(ShardState& shard, LayerSizes loaded, const SnapshotOptions& options)
    : shard_(shard),
      options_(options),
      history_(shard.position.index),
      first_changed_key_(shard.keys.end_number()),
      saved_at_(shard.position),
      saved_sizes_(loaded),
      unsaved_{.first_key = first_changed_key_} {
    shard_.processes.take_changes();
    shard_.processes.watch_changes(this, &unsaved_.processes);
    shard_.keys.watch_changes(this);
}

Snapshotter::~Snapshotter() {
    shard_.processes.watch_changes(nullptr);
    shard_.keys.watch_changes(nullptr);
}

void Snapshotter::before_process_changes(std::size_t place) {
    if (writer_) writer_->save_process(place);
    if (unsaved_.processes.contains(place)) return;
    constexpr std::uint64_t beside_the_state = 48;
    if (shard_.processes.rests(place)) {
        unsaved_process_bytes_ += shard_.processes.record_size_at(place);
        return;
    }
    shard_.processes.peek(place, [&](const Process& process) {
        unsaved_process_bytes_ +=
            beside_the_state + process.audited_size + (process.ties ? process.ties->mail_bytes : 0);
    });
}

void Snapshotter::before_key_changes(KeyNumber key) {
    first_changed_key_ = std::min(first_changed_key_, key);
    recent_.note_key(key);
}

std::uint64_t Snapshotter::unsaved_bytes() const {
    constexpr std::uint64_t key_bytes = 64;
    return unsaved_process_bytes_ + key_bytes * (shard_.keys.end_number() - unsaved_.first_key);
}

void Snapshotter::end_stretch() {
    Changes changes{shard_.processes.take_changes(), std::exchange(first_changed_key_, shard_.keys.end_number())};
    unsaved_.add(changes);
    history_.add(shard_.position.index, std::move(changes));
}

std::optional<Changes> Snapshotter::changes_after(LogIndex index) {
    if (std::optional<Changes> changes = recent_.since(index)) return changes;
    end_stretch();
    return history_.since(index, shard_.keys.end_number());
}

std::optional<Changes> Snapshotter::patch_for(ByteView list, Position& extends) {
    const std::optional<ChangeList> theirs = ChangeList::decode(list, shard_.processes.size());
    if (!theirs) return std::nullopt;
    extends = {shard_.position.term, theirs->after};
    std::optional<Changes> changes = changes_after(theirs->after);
    if (changes) changes->add(theirs->changes);
    return changes;
}

// Empty if the snapshot must be whole.
std::optional<Changes> Snapshotter::increment_for(const to_node::TakeSnapshot& order, std::size_t table_bytes) const {
    if (order.extends == Position{} || order.extends.index < shrunk_at_) return std::nullopt;
    if (!order.to_save) return history_.since(order.extends.index, shard_.keys.end_number());
    const std::uint64_t increments = saved_sizes_.increments + unsaved_bytes() + table_bytes;
    const bool has_room = 100 * increments <= options_.most_increments_percent * saved_sizes_.base;
    return order.extends == saved_at_ && has_room && !has_shrunk() ? std::optional(unsaved_) : std::nullopt;
}

void Snapshotter::begin(const to_node::TakeSnapshot& order) {
    is_waiting_ = false;
    end_stretch();
    Buffer tables;
    save_tables(shard_, tables);
    had_large_tables_ = tables.size() > LayerWriter::large_table_bytes;
    Position extends = order.extends;
    std::optional<Changes> increment =
        order.patches.empty() ? increment_for(order, tables.size()) : patch_for(order.patches, extends);
    taking_ = {shard_.id, 0, shard_.position, {order.bin}, increment ? extends : Position{}};
    std::vector<BlockPtr> blocks = blocks_made_from(shard_, increment ? extends.index + 1 : LogIndex{});
    writer_.emplace(shard_, std::move(tables),
                    increment ? std::move(*increment) : Changes{PlaceSet::all_below(shard_.processes.size())},
                    std::move(blocks), order.bin, options_.piece_bytes);
    is_to_save_ = order.to_save;
    if (!is_to_save_) return;
    if (taking_.extends == Position{}) shard_.killed_bytes = 0;
    has_told_of_shrinking_ = false;
    saved_at_ = shard_.position;
    unsaved_ = {.first_key = shard_.keys.end_number()};
    unsaved_process_bytes_ = 0;
}

// As a base, since `begin` has forgotten what the first attempt was to save.
bool Snapshotter::try_to_begin_again() {
    if (shard_.states_tried_at != shard_.position.index) return false;
    begin({shard_.id, bin(), is_to_save_});
    return true;
}

std::optional<from_node::Snapshot> Snapshotter::write_piece(NodeShelf& shelf) {
    if (!writer_) return std::nullopt;
    const bool is_written = writer_->write_piece(shelf);
    is_waiting_ = !writer_->is_loadable();
    if (is_waiting_) writer_.reset();
    if (is_waiting_ || !is_written) return std::nullopt;
    taking_.state = writer_->written();
    taking_.digest = writer_->digest();
    writer_.reset();
    if (is_to_save_) {
        const std::uint64_t bytes = taking_.state.size;
        saved_sizes_ = taking_.extends == Position{} ? LayerSizes{bytes}
                                                     : LayerSizes{saved_sizes_.base, saved_sizes_.increments + bytes};
    }
    return taking_;
}

bool Snapshotter::has_shrunk() const {
    return shard_.killed_bytes >=
           std::max<std::uint64_t>(limits::mib / 4, (saved_sizes_.base + saved_sizes_.increments) / 4);
}

bool Snapshotter::take_news_of_shrinking() {
    if (!has_shrunk() || std::exchange(has_told_of_shrinking_, true)) return false;
    shrunk_at_ = shard_.position.index;
    return true;
}

// A busy process that is also large would otherwise keep the disk busy with nothing but its snapshots.
Duration Snapshotter::longest_replay() const {
    constexpr std::uint64_t most_bytes_per_microsecond = 32;
    return std::max(options_.longest_replay, Duration(unsaved_bytes() / most_bytes_per_microsecond));
}

}  // namespace tandem::runtime
