#include "tools/cli/backup/restore_note.hpp"

#include <fmt/format.h>

namespace tandem::cli {
namespace {

constexpr const char* folder_of_notes = "restored/";
// For the earlier cluster's jump at its release, after up to 12 days, and for one process's records.
constexpr PlainId ids_left_for_hold = PlainId{1} << 40U;
// Ids that are that far ahead of the clock do not jump again. Less than a day's worth is then left for the records,
// so that restoring every night does not use the ids up.
constexpr PlainId ids_left_for_records = PlainId{1} << 36U;
constexpr std::string_view mark_of_ids_far_ahead = "-ahead";
// A note from a wild clock must not take all later ids beyond a JavaScript number.
constexpr IdOffset highest_credible_note = IdOffset{1} << 52U;

}  // namespace

RestoreNote::RestoreNote(ObjectStore& store, WallTime now) : store_(store) {
    PlainId highest_id = 0;
    for (const ObjectStore::Entry& note : store.list(folder_of_notes, "")) {
        const IdOffset offset = std::strtoull(note.name.c_str(), nullptr, 10);
        if (offset > highest_credible_note) continue;
        const bool is_far_ahead = note.name.ends_with(mark_of_ids_far_ahead);
        const PlainId its_highest = offset + (is_far_ahead ? ids_left_for_records : ids_left_for_hold);
        if (its_highest <= highest_id) continue;
        highest_id = its_highest;
        earlier_ = note.name;
    }
    if (highest_id >= id_offset_after(0, now)) ids_above_ = highest_id;
}

void RestoreNote::leave(WallTime latest) {
    const IdOffset own = id_offset_after(ids_above_, latest);
    if (own > highest_credible_note) return;
    const bool is_far_ahead = own >= id_offset_after(0, latest) + ids_left_for_hold;
    try {
        store_.put(fmt::format("{}{}{}", folder_of_notes, own, is_far_ahead ? mark_of_ids_far_ahead : ""), "");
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
        if (!earlier_.empty()) store_.remove(folder_of_notes + earlier_);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): only the highest note counts.
    }
}

}  // namespace tandem::cli
