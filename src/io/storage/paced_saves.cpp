#include "io/storage/paced_saves.hpp"

namespace tandem::storage {
namespace {

// Unsaved snapshots take memory, and so keep the lane from taking those that other boxes want.
constexpr std::uint64_t most_routine_bytes = std::uint64_t{96} << 20U;

}  // namespace

void PacedSaves::add(SnapshotFiles::Save save) {
    const std::uint64_t bytes = save.bytes->view().size();
    unsaved_bytes_ += bytes;
    save.on_saved = [this, bytes, on_saved = std::move(save.on_saved)] {
        unsaved_bytes_ -= bytes;
        on_saved();
    };
    keeper_.post([this, save = std::move(save)]() mutable {
        files_.add(std::move(save));
        go_on_after({});
    });
}

void PacedSaves::go_on_after(Duration rest) {
    if (!std::exchange(is_posted_, true)) keeper_.post_after(rest, [this] { write_piece(); });
}

void PacedSaves::write_piece() {
    is_posted_ = false;
    if (!files_.has_unwritten()) return files_.finish_written();
    const Urgency least = unsaved_bytes_ > most_routine_bytes ? Urgency::repair : Urgency::routine;
    const Duration rest = slack_.rest_before_piece(std::max(urgency_.load(), least), steady_now());
    rest == Duration{} ? slack_.note_piece(files_.write_piece()) : files_.finish_written();
    go_on_after(rest);
}

}  // namespace tandem::storage
