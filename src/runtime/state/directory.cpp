#include "runtime/state/directory.hpp"

#include <array>
#include <limits>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace tandem::runtime {

std::optional<std::size_t> Directory::find(std::string_view name, std::uint64_t hash) const {
    const std::size_t found = probe(hash, [&](std::size_t place) { return name_at(place) == name; });
    return found == nowhere ? std::nullopt : std::optional(found);
}

std::optional<std::size_t> Directory::find_by_hash(std::uint64_t hash) const {
    const std::size_t found = probe(hash, [&](std::size_t place) { return hash64(name_at(place)) == hash; });
    return found == nowhere ? std::nullopt : std::optional(found);
}

void Directory::toggle_in_checksum(std::size_t place) {
    checksum_ ^= hash64(name_at(place), place);
}

void Directory::add_unindexed(std::string_view name) {
    TANDEM_CHECK(text_.size() <= std::numeric_limits<std::uint32_t>::max());
    make_room_in(starts_);
    make_room_in(text_, name.size() / length_goes_on + 1 + name.size());
    starts_.push_back(static_cast<std::uint32_t>(text_.size()));
    text_.insert(text_.end(), name.size() / length_goes_on, static_cast<char>(length_goes_on));
    text_.push_back(static_cast<char>(name.size() % length_goes_on));
    text_.insert(text_.end(), name.begin(), name.end());
    checksum_ ^= hash64(name, size() - 1);
}

void Directory::add(std::string_view name) {
    add_unindexed(name);
    4 * size() <= 3 * slots_.size() ? index(size() - 1, hash64(name)) : index_all();
}

void Directory::index(std::size_t place, std::uint64_t hash) {
    std::size_t at = hash & mask();
    while (slots_[at] != 0) at = (at + 1) & mask();
    slots_[at] = (static_cast<std::uint32_t>(hash) & ~mask()) | static_cast<std::uint32_t>(place + 1);
}

void Directory::reserve(std::size_t count) {
    starts_.reserve(count);
    index_all(std::max(count, size()));
}

void Directory::index_all(std::size_t expected) {
    std::size_t count = fewest_slots;
    while (4 * expected > 3 * count) count *= 2;
    slots_ = std::vector<std::uint32_t>(count);
    std::array<std::uint64_t, 32> hashes{};  // Their slots are fetched together.
    for (std::size_t first = 0; first < size(); first += hashes.size()) {
        const std::size_t batch = std::min(hashes.size(), size() - first);
        for (std::size_t each = 0; each < batch; ++each) prefetch_slot(hashes[each] = hash64(name_at(first + each)));
        for (std::size_t each = 0; each < batch; ++each) index(first + each, hashes[each]);
    }
}

void Directory::unindex(std::size_t place) {
    std::size_t at = hash64(name_at(place)) & mask();
    while ((slots_[at] & mask()) != place + 1) at = (at + 1) & mask();
    slots_[at] = 0;
    // A search stops at a free slot, so those that follow the new one must find their places again.
    for (at = (at + 1) & mask(); slots_[at] != 0; at = (at + 1) & mask()) {
        const std::size_t other = (std::exchange(slots_[at], 0) & mask()) - 1;
        index(other, hash64(name_at(other)));
    }
}

void Directory::remove(std::size_t place) {
    const std::size_t last = size() - 1;
    unindex(place);
    toggle_in_checksum(place);
    if (place != last) {
        unindex(last);
        toggle_in_checksum(last);
        starts_[place] = starts_[last];
        toggle_in_checksum(place);
        index(place, hash64(name_at(place)));
    }
    starts_.pop_back();
    if (++removed_ <= size() + 64) return;
    Directory smaller;
    for (std::size_t each = 0; each < size(); ++each) smaller.add_unindexed(name_at(each));
    smaller.index_all();
    *this = std::move(smaller);
}

}  // namespace tandem::runtime
