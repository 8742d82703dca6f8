#include "tools/cli/series/pruning.hpp"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <span>

#include "tools/cli/backup/cut.hpp"

namespace tandem::cli {
namespace {

constexpr Duration pin_is_renewed_every = std::chrono::seconds(15);

// A pin's name is SERIES+SECONDS+ID. This deletes those that have run out.
bool is_pinned(ObjectStore& store, const std::string& series_name) {
    const std::vector<ObjectStore::Entry> pins = store.list("pins/", "");
    WallTime now;  // Or a little earlier, which only makes pins last longer.
    for (const ObjectStore::Entry& pin : pins) now = std::max(now, pin.written);
    bool is_found = false;
    for (const ObjectStore::Entry& pin : pins) {
        const auto& [name, written] = pin;
        const std::string_view lease = std::string_view(name).substr(name.find('+') + 1);
        std::uint32_t seconds = 0;
        std::from_chars(lease.begin(), lease.end(), seconds);
        if (now - written > std::chrono::seconds(seconds)) {
            Failures().note_from([&] { store.remove("pins/" + pin.name); });  // It protects nothing if it stays.
        } else {
            is_found |= name.starts_with(series_name + '+');
        }
    }
    return is_found;
}

std::vector<Series> series_of_kind(ObjectStore& store, BackupKind kind) {
    std::vector<Series> all = list_series(store);
    std::erase_if(all, [&](const Series& series) { return series.kind != kind; });
    return all;
}

// The mark goes last, so that a deletion which breaks off is finished later.
void delete_marked(ObjectStore& store, const Series& series) {
    Failures failures;
    const auto remove = [&](const std::string& key) { failures.note_from([&] { store.remove(key); }); };
    remove(series.key());
    const std::string folder = data_folder_of(series.name());
    const std::vector<ObjectStore::Entry> objects = store.list(folder, "");
    side_by_side(objects.size(), [&](std::size_t place) { remove(folder + objects[place].name); });
    remove(folder);
    failures.throw_first();
    store.remove(series.deletion_key());
}

bool is_pinned_or_reaches(ObjectStore& store, const Series& series, WallTime time) {
    if (is_pinned(store, series.name())) return true;
    const std::vector<WallTime> cuts = list_cuts(store, series);
    return !cuts.empty() && cuts.back() >= time;
}

// Returns whether it has. A restore of 0.6.0 looks only for the series' key, so that goes before the second look.
bool drop_unless_it_reaches(ObjectStore& store, const Series& series, WallTime time) {
    if (is_pinned_or_reaches(store, series, time)) return false;
    store.put(series.deletion_key(), "");
    Failures().note_from([&] { store.remove(series.key()); });  // It is tried again with the data.
    if (is_pinned_or_reaches(store, series, time)) {
        store.put(series.key(), "");
        store.remove(series.deletion_key());
        return false;
    }
    delete_marked(store, series);
    return true;
}

// Returns those that are pinned.
std::vector<Series> finish_deletions(ObjectStore& store, Failures& failures) {
    std::vector<Series> pinned;
    for (const Series& series : list_deleted_series(store))
        failures.note_from(
            [&] { is_pinned(store, series.name()) ? pinned.push_back(series) : delete_marked(store, series); });
    return pinned;
}

void drop_those_before(ObjectStore& store, const std::vector<Series>& all, const CutInSeries& oldest_kept,
                       Failures& failures) {
    std::vector<Series> unneeded;
    for (const Series& series : all) {
        if (series.begun >= oldest_kept.taken || series.name() == oldest_kept.series.name()) continue;
        failures.note_from([&] {
            if (!is_pinned_or_reaches(store, series, oldest_kept.taken)) unneeded.push_back(series);
        });
    }
    if (!unneeded.empty()) require_sound(store, oldest_kept);
    for (const Series& series : unneeded)
        failures.note_from([&] { drop_unless_it_reaches(store, series, oldest_kept.taken); });
}

// `theirs` are those of `all` that have `their_keep`.
void prune_some(ObjectStore& store, WallTime now, std::chrono::seconds keep, const std::vector<Series>& all,
                std::chrono::seconds their_keep, const std::vector<Series>& theirs, Failures& failures) {
    // Only their own cuts count, since another command's may go sooner.
    std::optional<CutInSeries> oldest_kept = find_cut(store, theirs, now - their_keep);
    if (!oldest_kept) return;
    // Once they have all passed their time, the last one goes too, for the sake of a cut that is kept.
    if (their_keep != keep &&
        find_cut(store, theirs, WallTime::max()).value_or(*oldest_kept).taken == oldest_kept->taken)
        oldest_kept = find_cut(store, all, now - keep);
    if (oldest_kept) drop_those_before(store, theirs, *oldest_kept, failures);
}

}  // namespace

Pin::Pin(ObjectStore& store, const Series& series, std::chrono::seconds lease)
    : store_(store), key_(fmt::format("pins/{}+{}+{:016x}", series.name(), lease.count(), random_bits())) {
    store_.put(key_, "");
    renewer_.emplace(pin_is_renewed_every, [this] {
        try {
            store_.put(key_, "");
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the lease allows for several failures.
        }
    });
}

Pin::~Pin() {
    renewer_.reset();
    try {
        store_.remove(key_);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): its lease ends it too.
    }
}

void prune(ObjectStore& store, WallTime now, std::chrono::seconds keep) {
    Failures failures;
    failures.note_from([&] { finish_deletions(store, failures); });
    std::vector<Series> all;
    std::map<std::chrono::seconds, std::vector<Series>> by_keep;
    for (const Series& series : series_of_kind(store, BackupKind::following)) {
        failures.note_from([&] {
            const std::chrono::seconds its_keep = stored_keep(store, series).value_or(keep);
            if (its_keep != keep_for_ever) by_keep[its_keep].push_back(series);
            all.push_back(series);
        });
    }
    for (const auto& alike : by_keep)
        failures.note_from([&] { prune_some(store, now, keep, all, alike.first, alike.second, failures); });
    failures.throw_first();
}

void drop_unfinished_series(ObjectStore& store) {
    constexpr std::size_t newest = 16;  // Each new series does this, so older ones have been looked at.
    const std::vector<Series> all = list_series(store);
    Failures failures;
    for (const Series& series : std::span(all).last(std::min(newest, all.size()))) {
        // A series nearly always has a cut from when it began, and listing all of a day's cuts would take seconds.
        const std::string folder = data_folder_of(series.name());
        const std::string first = series.cut_key(series.begun).substr(folder.size());
        failures.note_from([&] {
            if (std::ranges::count(store.list(folder, first), first, &ObjectStore::Entry::name) == 0)
                drop_unless_it_reaches(store, series, WallTime::min());
        });
    }
    failures.throw_first();
}

EarlierBackups::EarlierBackups(ObjectStore& store) : store_(store), series_(series_of_kind(store, BackupKind::single)) {
    if (const std::optional<CutInSeries> latest = find_cut(store, series_, WallTime::max()))
        latest_cut_ = latest->taken;
}

std::vector<Series> EarlierBackups::drop_for(WallTime new_cut) const {
    Failures failures;
    std::vector<Series> pinned;
    failures.note_from([&] { pinned = finish_deletions(store_, failures); });
    // A command that was still at work may have lost its cut, and have stored one that is newer than ours.
    const WallTime newer = std::max(new_cut, latest_cut_) + std::chrono::milliseconds(1);
    for (const Series& series : series_) {
        failures.note_from([&] {
            if (!drop_unless_it_reaches(store_, series, newer) && is_pinned(store_, series.name()))
                pinned.push_back(series);
        });
    }
    failures.throw_first();
    return pinned;
}

}  // namespace tandem::cli
