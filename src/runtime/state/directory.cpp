#include "runtime/state/directory.hpp"

#include <array>
#include <limits>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace tandem::runtime {

std::optional<std::size_t> Directory::find(std::string_view name, std::uint64_t hash) const {
    const std::size_t found = probe(hash, [&](std::size_t place) { return !is_away(place) && name_at(place) == name; });
    return found == nowhere ? std::nullopt : std::optional(found);
}

std::uint32_t Directory::hash_at(std::size_t place) const {
    return is_away(place) ? starts_[place] : static_cast<std::uint32_t>(hash64(name_at(place)));
}

std::uint32_t Directory::append_text(std::string_view name) {
    TANDEM_CHECK(text_.size() <= std::numeric_limits<std::uint32_t>::max());
    const auto start = static_cast<std::uint32_t>(text_.size());
    make_room_in(text_, name.size() / length_goes_on + 1 + name.size());
    text_.insert(text_.end(), name.size() / length_goes_on, static_cast<char>(length_goes_on));
    text_.push_back(static_cast<char>(name.size() % length_goes_on));
    text_.insert(text_.end(), name.begin(), name.end());
    return start;
}

void Directory::discard_text_at(std::size_t place) {
    const std::string_view name = name_at(place);
    const std::size_t bytes = name.size() / length_goes_on + 1 + name.size();
    if (starts_[place] + bytes == text_.size()) {
        text_.resize(starts_[place]);
    } else {
        gone_bytes_ += bytes;
    }
}

// It passes over every place, so it waits for some gain from each.
void Directory::compact_text_if_sparse() {
    constexpr std::size_t least_gain = 1024;
    if (2 * gone_bytes_ < text_.size() + size() + least_gain) return;
    Directory old;
    old.text_.swap(text_);
    old.starts_.swap(starts_);
    text_.reserve(old.text_.size() - std::exchange(gone_bytes_, 0));
    for (std::size_t place = 0; place < old.size(); ++place) {
        if (!is_away(place)) old.starts_[place] = append_text(old.name_at(place));
    }
    starts_.swap(old.starts_);
}

void Directory::send_away(std::size_t place) {
    const std::uint32_t hash = hash_at(place);
    discard_text_at(place);
    starts_[place] = hash;
    away_.insert(place);
    ++away_count_;
    compact_text_if_sparse();
}

void Directory::bring_back(std::size_t place, std::string_view name) {
    starts_[place] = append_text(name);
    away_.erase(place);
    --away_count_;
}

void Directory::add_unindexed(std::string_view name) {
    make_room_in(starts_);
    starts_.push_back(append_text(name));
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
        for (std::size_t each = 0; each < batch; ++each) prefetch_slot(hashes[each] = hash_at(first + each));
        for (std::size_t each = 0; each < batch; ++each) index(first + each, hashes[each]);
    }
}

void Directory::unindex(std::size_t place) {
    std::size_t at = hash_at(place) & mask();
    while ((slots_[at] & mask()) != place + 1) at = (at + 1) & mask();
    slots_[at] = 0;
    // A search stops at a free slot, so those that follow the new one must find their places again.
    for (at = (at + 1) & mask(); slots_[at] != 0; at = (at + 1) & mask()) {
        const std::size_t other = (std::exchange(slots_[at], 0) & mask()) - 1;
        index(other, hash_at(other));
    }
}

void Directory::remove(std::size_t place, std::string_view last_name) {
    const std::size_t last = size() - 1;
    unindex(place);
    checksum_ ^= hash64(name_at(place), place);
    if (place != last) checksum_ ^= hash64(last_name, last) ^ hash64(last_name, place);
    discard_text_at(place);
    if (place != last) {
        unindex(last);
        starts_[place] = starts_[last];
        if (away_.erase(last)) away_.insert(place);
        index(place, hash_at(place));
    }
    starts_.pop_back();
    compact_text_if_sparse();
    if (8 * (size() + fewest_slots) > slots_.size()) return;
    starts_.shrink_to_fit();
    text_.shrink_to_fit();
    index_all();
}

}  // namespace tandem::runtime
