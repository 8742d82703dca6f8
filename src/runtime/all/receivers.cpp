#include "runtime/all/receivers.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <ranges>
#include <span>

#include "base/check.hpp"

namespace tandem::runtime {

// The names of a turn lie together, so that sorting them stays within the cache.
Receivers::Receivers(const std::vector<Receiver>& in_any_order) : items_(in_any_order.size()) {
    std::array<std::size_t, turns + 1> next_byte{};
    for (const Receiver& receiver : in_any_order) {
        ++starts_[receiver.turn + 1];
        next_byte[receiver.turn + 1] += receiver.name.size();
    }
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    std::partial_sum(next_byte.begin(), next_byte.end(), next_byte.begin());
    TANDEM_CHECK(next_byte.back() <= std::numeric_limits<std::uint32_t>::max());
    names_.resize(next_byte.back());
    auto next_item = starts_;
    for (const auto& [turn, name, has_it] : in_any_order) {
        items_[next_item[turn]++] = {static_cast<std::uint32_t>(next_byte[turn]),
                                     static_cast<std::uint32_t>(name.size()), has_it};
        next_byte[turn] += name.copy(&names_[next_byte[turn]], name.size());
    }
}

void Receivers::sort_turn(std::size_t turn) const {
    if (is_sorted_[turn]) return;
    is_sorted_[turn] = true;
    const std::span<Item> items(items_.begin() + starts_[turn], items_.begin() + starts_[turn + 1]);
    if (items.size() < 2) return;
    // The eight bytes after what all names share settle nearly every comparison.
    std::string_view shared = name_of(items[0]);
    for (const Item& item : items) {
        const auto end = std::ranges::mismatch(shared, name_of(item)).in1;
        shared = {shared.begin(), end};
    }
    std::vector<std::pair<std::uint64_t, Item>> keyed;
    keyed.reserve(items.size());
    for (const Item& item : items) {
        std::array<char, sizeof(std::uint64_t)> next{};
        name_of(item).copy(next.data(), next.size(), shared.size());
        keyed.emplace_back(__builtin_bswap64(std::bit_cast<std::uint64_t>(next)), item);
    }
    std::ranges::sort(keyed, [this](const auto& one, const auto& other) {
        return one.first != other.first ? one.first < other.first : name_of(one.second) < name_of(other.second);
    });
    std::ranges::copy(std::views::values(keyed), items.begin());
}

void Receivers::sort_turn_of(std::size_t place) const {
    sort_turn(std::ranges::upper_bound(starts_, place) - starts_.begin() - 1);
}

std::size_t Receivers::count_through(std::string_view name) const {
    const std::size_t turn = turn_at(point_of(name));
    sort_turn(turn);
    return std::ranges::upper_bound(items_.begin() + starts_[turn], items_.begin() + starts_[turn + 1], name, {},
                                    [this](const Item& item) { return name_of(item); }) -
           items_.begin();
}

std::string_view Receivers::name_at(std::size_t place) const {
    sort_turn_of(place);
    return name_of(items_[place]);
}

std::optional<std::size_t> Receivers::find(std::string_view name, std::size_t first) const {
    const std::size_t count = count_through(name);
    return count > first && name_at(count - 1) == name ? std::optional(count - 1) : std::nullopt;
}

bool Receivers::note_delivery(std::size_t place) {
    sort_turn_of(place);
    const bool is_new = !items_[place].has_it;
    items_[place].has_it = true;
    return is_new;
}

void Receivers::save(Buffer& out) const {
    wire::put(out, size());
    for (std::size_t turn = 0; turn < turns; ++turn) {
        sort_turn(turn);
        for (std::size_t place = starts_[turn]; place < starts_[turn + 1]; ++place)
            wire::put(out, Receiver{static_cast<std::uint8_t>(turn), name_of(items_[place]), items_[place].has_it});
    }
}

}  // namespace tandem::runtime
