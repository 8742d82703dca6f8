#include "tools/cli/backup/restore_note.hpp"

#include <fmt/format.h>

namespace tandem::cli {
namespace {

constexpr const char* folder_of_notes = "restored/";
// For the earlier cluster's jump at its release, after up to 12 days, and for one process's records.
constexpr PlainId ids_left_to_it = PlainId{1} << 40U;
// A note from a wild clock must not take all later ids beyond a JavaScript number.
constexpr IdOffset highest_credible_note = IdOffset{1} << 52U;

std::string key_of_note(IdOffset offset) {
    return folder_of_notes + std::to_string(offset);
}

}  // namespace

RestoreNote::RestoreNote(ObjectStore& store, WallTime now) : store_(store) {
    for (const ObjectStore::Entry& note : store.list(folder_of_notes, "")) {
        const IdOffset offset = std::strtoull(note.name.c_str(), nullptr, 10);
        if (offset <= highest_credible_note) earlier_ = std::max(earlier_, offset);
    }
    if (earlier_ >= id_offset_after(0, now)) ids_above_ = earlier_ + ids_left_to_it;
}

void RestoreNote::leave(WallTime latest) {
    const IdOffset own = id_offset_after(ids_above_, latest);
    if (own <= earlier_ || own > highest_credible_note) return;
    try {
        store_.put(key_of_note(own), "");
    } catch (const WriteDenied&) {
        return fmt::print(stderr,
                          "{} is read-only, so a later restore from it gives higher plain ids only if its cluster's "
                          "clock is later than this one's.\n",
                          store_.name());
    } catch (const std::runtime_error& error) {
        throw std::runtime_error(fmt::format(
            "the backup is restored, but a later restore with an earlier clock would give lower plain ids. To prevent "
            "that, run this command again before `tandem release`: {}",
            error.what()));
    }
    try {
        if (earlier_ != 0) store_.remove(key_of_note(earlier_));
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): only the highest note counts.
    }
}

}  // namespace tandem::cli
