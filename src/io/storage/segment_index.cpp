#include "io/storage/segment_index.hpp"

#include <algorithm>

#include "base/os/checksum.hpp"
#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

constexpr std::uint64_t least_bytes_for_a_place = 16 * sizeof(EntryPlace);
constexpr std::size_t places_always_indexed = 256;
constexpr std::uint64_t widest_gap_in_a_read = 4 * page_bytes;  // Reading that costs about what a further read does.

}  // namespace

EntryPlaces places_of(ByteView entries, std::uint64_t offset, WriteNumber write) {
    EntryPlaces places;
    for_each_entry(entries, [&](const Entry& entry, ByteView bytes) {
        places.push_back({offset, os::checksum(bytes), write, static_cast<std::uint32_t>(bytes.size()), entry.shard});
        offset += bytes.size();
    });
    return places;
}

void SegmentIndex::add(std::span<const EntryPlace> places, std::uint64_t segment_bytes) {
    count_ += places.size();
    has_given_up_ = has_given_up_ || count_ > places_always_indexed + segment_bytes / least_bytes_for_a_place;
    if (has_given_up_) return places_.clear();
    for (const EntryPlace& place : places) places_[place.shard].push_back(place);
}

std::optional<EntryPlaces> SegmentIndex::find(const Selection& selection) const {
    if (has_given_up_) return std::nullopt;
    EntryPlaces wanted;
    for (const auto& [shard, bounds] : selection.shards) {
        if (const auto own = places_.find(shard); own != places_.end())
            wanted.insert(wanted.end(), own->second.begin(), own->second.end());
    }
    return wanted;
}

std::optional<ByShard<Found>> read_entries(const Folder& folder, Serial segment, EntryPlaces places,
                                           const Selection& selection, const BeforeReading& before_reading) {
    const std::optional<os::File> file = open_stored(folder.segment(segment));
    if (!file) return std::nullopt;
    std::ranges::sort(places, {}, &EntryPlace::offset);
    ByShard<Found> found;
    Pages pages;
    for (auto place = places.begin(); place != places.end();) {
        const std::uint64_t start = place->offset / page_bytes * page_bytes;
        const auto ends_the_read = [&](const EntryPlace& one, const EntryPlace& next) {
            return next.offset - one.end() > widest_gap_in_a_read || next.end() - start > transfer_bytes;
        };
        const auto last = std::min(std::adjacent_find(place, places.end(), ends_the_read), places.end() - 1);
        const std::size_t length = last->end() - start;
        before_reading(length);
        pages.load(*file, start, length);
        if (pages.size() < length) return std::nullopt;
        for (; place <= last; ++place) {
            const ByteView bytes = pages.view().substr(place->offset - start, place->bytes);
            if (os::checksum(bytes) != place->checksum) return std::nullopt;
            const Position position = wire::Reader(bytes).get<Entry>().position;
            if (!selection.shards.at(place->shard).admit(position, place->write)) continue;
            Found& of_shard = found[place->shard];
            of_shard.highest = std::max(of_shard.highest, position);
            of_shard.entries += bytes;
        }
    }
    return found;
}

}  // namespace tandem::storage
