#include "tools/cli/backup/restore_note.hpp"

namespace tandem::cli {
namespace {

constexpr const char* folder_of_notes = "restored/";
// For the records that one process of the earlier cluster has emitted.
constexpr PlainId ids_left_to_it = PlainId{1} << 32U;
// A note from a wild clock must not take all later ids beyond a JavaScript number.
constexpr IdOffset highest_credible_note = IdOffset{1} << 52U;

std::string key_of_note(IdOffset offset) {
    return folder_of_notes + std::to_string(offset);
}

}  // namespace

RestoreNote::RestoreNote(ObjectStore& store, WallTime now) : store_(store) {
    try {
        for (const ObjectStore::Entry& note : store.list(folder_of_notes, "")) {
            const IdOffset offset = std::strtoull(note.name.c_str(), nullptr, 10);
            if (offset <= highest_credible_note) earlier_ = std::max(earlier_, offset);
        }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    }
    if (earlier_ >= id_offset_after(0, now)) ids_above_ = earlier_ + ids_left_to_it;
}

void RestoreNote::leave(WallTime latest) noexcept {
    try {
        const IdOffset own = id_offset_after(ids_above_, latest);
        if (own <= earlier_ || own > highest_credible_note) return;
        store_.put(key_of_note(own), "");
        if (earlier_ != 0) store_.remove(key_of_note(earlier_));
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    }
}

}  // namespace tandem::cli
