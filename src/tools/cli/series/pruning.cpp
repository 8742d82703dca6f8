#include "tools/cli/series/pruning.hpp"

#include <fmt/format.h>

#include <charconv>
#include <set>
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
    for (const auto& [name, written] : pins) {
        const std::string_view lease = std::string_view(name).substr(name.find('+') + 1);
        std::uint32_t seconds = 0;
        std::from_chars(lease.begin(), lease.end(), seconds);
        if (now - written > std::chrono::seconds(seconds)) {
            store.remove("pins/" + name);
        } else {
            is_found |= name.starts_with(series_name + '+');
        }
    }
    return is_found;
}

void delete_data(ObjectStore& store, const std::string& series_name) {
    const std::string folder = data_folder_of(series_name);
    const std::vector<ObjectStore::Entry> objects = store.list(folder, "");
    side_by_side(objects.size(), [&](std::size_t place) { store.remove(folder + objects[place].name); });
    store.remove(folder);
}

void drop_unless_it_reaches(ObjectStore& store, const Series& series, WallTime time) {
    const auto is_needed = [&] {
        if (is_pinned(store, series.name())) return true;
        const std::vector<WallTime> cuts = list_cuts(store, series);
        return !cuts.empty() && cuts.back() >= time;
    };
    if (is_needed()) return;
    store.remove(series.key());
    is_needed() ? store.put(series.key(), "") : delete_data(store, series.name());
}

// A writer lists its series before it writes any data, so data that is not listed is of a deletion that broke off.
void finish_deletions(ObjectStore& store, const std::vector<Series>& listed) {
    std::set<std::string> names;
    for (const Series& series : listed) names.insert(series.name());
    for (const auto& [name, unused] : store.list("data/", "")) {
        if (!names.contains(name) && !is_pinned(store, name) && !store.get("series/" + name)) delete_data(store, name);
    }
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

void prune(ObjectStore& store, BackupKind kind, WallTime horizon) {
    std::vector<Series> all = list_series(store);
    finish_deletions(store, all);
    std::erase_if(all, [&](const Series& series) { return series.kind != kind; });
    const std::optional<CutInSeries> oldest_kept = find_cut(store, all, horizon);
    for (const Series& series : all) {
        if (oldest_kept && series.begun < oldest_kept->taken && series.name() != oldest_kept->series.name())
            drop_unless_it_reaches(store, series, oldest_kept->taken);
    }
}

void drop_unfinished_series(ObjectStore& store) {
    constexpr std::size_t newest = 16;  // Each new series does this, so older ones have been looked at.
    const std::vector<Series> all = list_series(store);
    for (const Series& series : std::span(all).last(std::min(newest, all.size()))) {
        // A series nearly always has a cut from when it began, and listing all of a day's cuts would take seconds.
        const std::string folder = data_folder_of(series.name());
        const std::string first = series.cut_key(series.begun).substr(folder.size());
        if (std::ranges::count(store.list(folder, first), first, &ObjectStore::Entry::name) == 0)
            drop_unless_it_reaches(store, series, WallTime::min());
    }
}

}  // namespace tandem::cli
