#include "io/storage/past_files.hpp"

#include <fcntl.h>

#include <algorithm>

#include "io/storage/free_space.hpp"
#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::ptrdiff_t most_spares_of_a_kind = 4;
constexpr std::uint64_t free_bytes_for_each_kept = 10;
// Where many lanes share a disk, a tenth for each would leave their journals no room to grow in a slow spell.
constexpr std::uint64_t most_bytes_where_room_is_scarce = std::uint64_t{64} << 20U;
// While the past grows the journal gets new files, which sync more slowly than those that are used again. So under a
// lasting load only a few of its files are new.
constexpr std::uint64_t burst_bytes = std::uint64_t{256} << 20U;
constexpr std::uint64_t growth_per_microsecond = 1;

bool have_one_name(const PastFiles::File& one, const PastFiles::File& other) {
    return one.kind == other.kind && one.serial == other.serial && one.shard == other.shard;
}

WallTime wall_now() {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

// The times are those at which the files were last modified, so that they outlast a restart.
std::optional<WallTime> time_of(const fs::path& path) {
    std::error_code error;
    const auto time = fs::last_write_time(path, error);
    return error ? std::nullopt : std::optional(std::chrono::floor<Duration>(std::chrono::file_clock::to_sys(time)));
}

void set_time_of(const fs::path& path, WallTime time) {
    std::error_code ignored;
    fs::last_write_time(path, std::chrono::file_clock::from_sys(time), ignored);
}

}  // namespace

fs::path PastFiles::path_in(const Folder& folder, const File& file) {
    return file.kind == Kind::segment ? folder.segment(file.serial) : folder.snapshot(file.shard, file.serial);
}

PastFiles::PastFiles(const Folder& folder, PastBounds bounds)
    : folder_(folder), bounds_(bounds), grown_at_(wall_now()) {
    const os::File horizon(folder_.past_horizon(), O_WRONLY | O_CREAT);
    since_ = time_of(horizon.path()).value_or(grown_at_);
    const Listing listing = folder_.past().list();
    for (const Serial serial : listing.segments) kept_.push_back({Kind::segment, serial});
    for (const auto& [shard, serials] : listing.snapshots) {
        for (const Serial serial : serials) kept_.push_back({Kind::snapshot, serial, shard});
    }
    for (File& file : kept_) {
        bytes_ += file.bytes = size_if_any(path_of(file));
        file.retired = time_of(path_of(file)).value_or(WallTime{});
    }
    std::ranges::stable_sort(kept_, {}, &File::retired);
    grown_to_ = bytes_ + burst_bytes;
}

void PastFiles::keep(File file) {
    // Serials of snapshots can come again after a restart.
    const auto is_namesake = [&](const File& other) { return have_one_name(other, file); };
    std::error_code missing;
    fs::rename(path_in(folder_, file), path_of(file), missing);
    if (missing) return static_cast<void>(fs::remove(path_in(folder_, file)));
    std::erase_if(spares_, is_namesake);
    if (const auto replaced = std::ranges::find_if(kept_, is_namesake); replaced != kept_.end()) {
        bytes_ -= replaced->bytes;
        move_horizon(replaced->retired);
        kept_.erase(replaced);
    }
    bytes_ += file.bytes = size_if_any(path_of(file));
    set_time_of(path_of(file), file.retired = wall_now());
    kept_.push_back(file);
    trim();
}

std::uint64_t PastFiles::room(WallTime now) {
    const Duration passed = std::max(now - std::exchange(grown_at_, now), Duration{});
    grown_to_ += growth_per_microsecond * static_cast<std::uint64_t>(passed.count());
    std::error_code unknown;
    const std::uint64_t free = fs::space(folder_.path, unknown).available;
    if (free_space_of(folder_.path) >= FreeSpace::scarce)
        grown_to_ = std::min(grown_to_, most_bytes_where_room_is_scarce);
    return std::min({bounds_.bytes, grown_to_, free / free_bytes_for_each_kept});
}

void PastFiles::trim() {
    const WallTime now = wall_now();
    const std::uint64_t most_bytes = has_room_ ? room(now) : 0;
    for (; !kept_.empty() && (bytes_ > most_bytes || now - kept_.front().retired >= bounds_.age); kept_.pop_front()) {
        const File& oldest = kept_.front();
        bytes_ -= oldest.bytes;
        move_horizon(oldest.retired);
        add_spare(oldest);
    }
    grown_to_ = std::min(grown_to_, bytes_ + burst_bytes);
}

void PastFiles::note_loss() {
    move_horizon(wall_now());
}

void PastFiles::move_horizon(WallTime to) {
    set_time_of(folder_.past_horizon(), since_ = std::max(since(), to));
}

void PastFiles::add_spare(const File& file) {
    spares_.push_back(file);
    if (recycles_ && has_room_ && std::ranges::count(spares_, file.kind, &File::kind) <= most_spares_of_a_kind) return;
    const auto oldest = std::ranges::find(spares_, file.kind, &File::kind);
    fs::remove(path_of(*oldest));
    spares_.erase(oldest);
}

std::optional<fs::path> PastFiles::take_spare(Kind kind, std::uint64_t bytes) {
    auto best = spares_.end();
    for (auto spare = spares_.begin(); spare != spares_.end(); ++spare) {
        if (spare->kind != kind || spare->bytes > 2 * whole_pages(bytes)) continue;
        if (best == spares_.end() || spare->bytes > best->bytes) best = spare;
    }
    if (best == spares_.end()) return std::nullopt;
    const fs::path path = path_of(*best);
    spares_.erase(best);
    return size_if_any(path) == 0 ? std::nullopt : std::optional(path);
}

void PastFiles::set_recycling(bool recycles) {
    recycles_ = recycles;
    for (const File& spare : std::exchange(spares_, {})) add_spare(spare);
}

void PastFiles::set_has_room(bool has_room) {
    if (std::exchange(has_room_, has_room) == has_room) return;
    set_recycling(recycles_);
    trim();
}

void PastFiles::note_cleansed(const File& file, std::vector<ShardId> shards) {
    const auto found = std::ranges::find_if(kept_, [&](const File& each) { return have_one_name(each, file); });
    found->holds_only = std::move(shards);
    bytes_ -= found->bytes;
    bytes_ += found->bytes = size_if_any(path_of(file));
    found->bytes != 0 ? set_time_of(path_of(file), found->retired) : static_cast<void>(kept_.erase(found));
}

}  // namespace tandem::storage
