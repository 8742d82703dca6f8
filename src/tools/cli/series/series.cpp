#include "tools/cli/series/series.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/moment.hpp"

namespace tandem::cli {
namespace {

constexpr std::uint32_t series_format = 2;  // A folder's single backup has 1.
constexpr int packing_level = 1;

struct SealedObject {
    std::uint32_t format = series_format;
    wire::Fixed64 checksum{};
    ByteView packed;
};

// Removes the digits and the letter after them. A name is checked by writing it again.
std::uint64_t take_number(std::string_view& text, int base) {
    std::uint64_t number = 0;
    const char* const end = std::from_chars(text.begin(), text.end(), number, base).ptr;
    text.remove_prefix(std::min(text.size(), static_cast<std::size_t>(end - text.begin()) + 1));
    return number;
}

std::set<std::string> names_in(ObjectStore& store, const std::string& folder) {
    std::set<std::string> names;
    for (ObjectStore::Entry& entry : store.list(folder, "")) names.insert(std::move(entry.name));
    return names;
}

std::vector<Series> series_named(const std::set<std::string>& names) {
    std::vector<Series> all;
    for (const std::string& name : names) {
        std::string_view rest = name;
        const Series series{moment_at(take_number(rest, 10)), take_number(rest, 16), take_number(rest, 16),
                            rest == "single" ? BackupKind::single : BackupKind::following};
        if (series.name() == name) all.push_back(series);
    }
    std::ranges::sort(all, {}, [](const Series& series) { return std::pair(series.begun, series.writer); });
    return all;
}

}  // namespace

std::string Series::name() const {
    return fmt::format("{}-{:016x}-{:016x}-{}", milliseconds_of(begun), origin, writer,
                       kind == BackupKind::single ? "single" : "following");
}

std::string Series::keep_key(std::chrono::seconds keep) const {
    return fmt::format("{}keep-{}", data_folder_of(name()), keep.count());
}

std::string Series::cut_key(WallTime taken) const {
    return fmt::format("{}cut-{}", data_folder_of(name()), milliseconds_of(taken));
}

std::string Series::ahead_key(WallTime taken, WallTime by_machines) const {
    return fmt::format("{}ahead-{}-{}", data_folder_of(name()), milliseconds_of(taken), milliseconds_of(by_machines));
}

std::string Series::pack_key(WallTime taken, std::uint64_t number) const {
    return fmt::format("{}pack-{}-{}", data_folder_of(name()), milliseconds_of(taken), number);
}

std::string Series::module_key(const std::string& module) const {
    return fmt::format("{}module-{}", data_folder_of(name()), module);
}

std::vector<Series> list_series(ObjectStore& store) {
    // A restore must not take an older cut because one empty object is lost, so data counts by itself.
    std::set<std::string> names = names_in(store, "series/");
    names.merge(names_in(store, "data/"));
    for (const std::string& name : names_in(store, "deleted/")) names.erase(name);
    return series_named(names);
}

std::vector<Series> list_deleted_series(ObjectStore& store) {
    return series_named(names_in(store, "deleted/"));
}

std::vector<Series> list_series_of(ObjectStore& store, std::uint64_t origin) {
    std::vector<Series> all = list_series(store);
    if (std::ranges::count(all, origin, &Series::origin) != std::ssize(all)) throw AnotherClustersBackup(store.name());
    return all;
}

std::vector<WallTime> list_cuts(ObjectStore& store, const Series& series) {
    constexpr std::string_view start = "cut-";
    const std::string folder = data_folder_of(series.name());
    std::vector<WallTime> times;
    for (const ObjectStore::Entry& entry : store.list(folder, start)) {
        std::string_view rest = std::string_view(entry.name).substr(start.size());
        const WallTime taken = moment_at(take_number(rest, 10));
        if (series.cut_key(taken) == folder + entry.name) times.push_back(taken);
    }
    std::ranges::sort(times);
    return times;
}

std::optional<std::chrono::seconds> stored_keep(ObjectStore& store, const Series& series) {
    constexpr std::string_view start = "keep-";
    const std::string folder = data_folder_of(series.name());
    for (const ObjectStore::Entry& entry : store.list(folder, start)) {
        std::string_view rest = std::string_view(entry.name).substr(start.size());
        const std::chrono::seconds keep(std::min(take_number(rest, 10), std::uint64_t{1} << 40U));
        if (series.keep_key(keep) == folder + entry.name) return keep;
    }
    return std::nullopt;
}

WallTime cluster_time_at(ObjectStore& store, const std::vector<Series>& all, WallTime by_machines) {
    constexpr std::string_view start = "ahead-";
    WallTime reached = by_machines;
    for (const Series& series : all) {
        for (const ObjectStore::Entry& entry : store.list(data_folder_of(series.name()), start)) {
            std::string_view rest = std::string_view(entry.name).substr(start.size());
            const WallTime taken = moment_at(take_number(rest, 10));
            const WallTime then = moment_at(take_number(rest, 10));
            if (then <= by_machines && series.ahead_key(taken, then).ends_with(entry.name))
                reached = std::max(reached, taken);
        }
    }
    return reached;
}

// The series of two writers can overlap, so the one that began last may not have the last cut.
std::optional<CutInSeries> find_cut(ObjectStore& store, const std::vector<Series>& all, WallTime at) {
    std::optional<CutInSeries> best;
    std::set<std::uint64_t> searched_writers;
    for (auto series = all.rbegin(); series != all.rend(); ++series) {
        if (best && series->begun + longest_series < best->taken) break;
        if (series->begun > at || searched_writers.contains(series->writer)) continue;
        const std::vector<WallTime> times = list_cuts(store, *series);
        const auto later = std::ranges::upper_bound(times, at);
        if (later == times.begin()) continue;
        searched_writers.insert(series->writer);
        if (!best || *std::prev(later) > best->taken) best = {*series, *std::prev(later)};
    }
    return best;
}

std::uint64_t put_sealed(ObjectStore& store, const std::string& key, ByteView content) {
    Buffer packed;
    const std::size_t room = ZSTD_compressBound(content.size());
    const std::size_t size = ZSTD_compress(packed.reserve(room), room, content.data(), content.size(), packing_level);
    if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
    packed.grow(size);
    const std::string object =
        wire::encode(SealedObject{series_format, wire::Fixed64{hash64(packed.view(), hash64(key))}, packed.view()});
    store.put(key, object);
    return object.size();
}

std::optional<std::string> get_sealed(ObjectStore& store, const std::string& key) {
    const std::string object = store.get(key).value_or("");
    const auto sealed = wire::decode<SealedObject>(object);
    if (!sealed || sealed->checksum != wire::Fixed64{hash64(sealed->packed, hash64(key))}) return std::nullopt;
    if (sealed->format != series_format) {
        throw std::runtime_error(fmt::format("the backup in {} is of format {}, and this version reads format {}",
                                             store.name(), sealed->format, series_format));
    }
    const ByteView packed = sealed->packed;
    const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    if (size / ZSTD_BLOCKSIZE_MAX > packed.size()) return std::nullopt;  // Each block takes some bytes.
    std::string content(size, '\0');
    if (ZSTD_decompress(content.data(), size, packed.data(), packed.size()) != size) return std::nullopt;
    return content;
}

std::optional<std::string> get_sealed_if_readable(ObjectStore& store, const std::string& key) {
    // Twice, since an outage may have ended just before the other object was asked for.
    for (int tries = 0; tries < 2; ++tries) {
        try {
            return get_sealed(store, key);
        } catch (const std::runtime_error&) {
            std::ignore = is_claimed_for_backups(store);  // This throws too if the whole store is away.
        }
    }
    return std::nullopt;
}

void require_sound(ObjectStore& store, const CutInSeries& cut) {
    const auto damaged = [&](const std::string& key) {
        return std::runtime_error(fmt::format("the cut of {} in {} cannot be restored, since {} is missing or damaged",
                                              exact_moment_text(cut.taken), store.name(), key));
    };
    const Series& series = cut.series;
    std::vector<std::string> parts;
    for (std::optional<WallTime> taken = cut.taken; taken;) {
        const auto stored = wire::decode<StoredCut>(get_sealed(store, series.cut_key(*taken)).value_or(""));
        if (!stored || stored->earlier >= taken) throw damaged(series.cut_key(*taken));
        for (std::uint64_t pack = 0; pack < stored->packs; ++pack) parts.push_back(series.pack_key(*taken, pack));
        if (taken == cut.taken) {
            for (const std::string& name : stored->modules) parts.push_back(series.module_key(name));
        }
        taken = stored->earlier;
    }
    if (const std::optional<std::string> key = find_damaged_object(store, parts)) throw damaged(*key);
}

std::optional<std::string> find_damaged_object(ObjectStore& store, std::span<const std::string> keys) {
    std::atomic<const std::string*> damaged = nullptr;
    side_by_side(keys.size(), [&](std::size_t place) {
        if (damaged == nullptr && !get_sealed_if_readable(store, keys[place])) damaged = &keys[place];
    });
    return damaged == nullptr ? std::nullopt : std::optional(*damaged);
}

}  // namespace tandem::cli
