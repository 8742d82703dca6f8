// The processes that one broadcast is for in one shard, in the order of their *turns* and then of their names.
// Listing them must not hold up the shard, so each turn's names are sorted only when they are first needed.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "base/layout.hpp"
#include "base/wire.hpp"

namespace tandem::runtime {

class Receivers {
public:
    static constexpr std::size_t turns = 256;

    struct Receiver {
        std::uint8_t turn = 0;
        ByteView name;
        bool has_it = false;
    };

    // The same for a whole group, and through splits.
    static std::uint8_t turn_at(Point point) { return static_cast<std::uint8_t>(point % turns); }

    Receivers() = default;
    explicit Receivers(const std::vector<Receiver>& in_any_order);

    [[nodiscard]] std::size_t size() const { return items_.size(); }
    [[nodiscard]] std::size_t count_before(std::size_t turn) const { return starts_[turn]; }
    // How many come no later than a process of that name would.
    [[nodiscard]] std::size_t count_through(std::string_view name) const;
    [[nodiscard]] std::string_view name_at(std::size_t place) const;
    // Empty unless it is at `first` or later.
    [[nodiscard]] std::optional<std::size_t> find(std::string_view name, std::size_t first) const;
    // False if it has had the broadcast already.
    bool note_delivery(std::size_t place);

    // As a list of Receiver, in order.
    void save(Buffer& out) const;

private:
    struct Item {
        std::uint32_t start = 0;  // In `names_`.
        std::uint32_t size : 31 = 0;
        bool has_it : 1 = false;
    };

    [[nodiscard]] std::string_view name_of(const Item& item) const { return {&names_[item.start], item.size}; }
    void sort_turn(std::size_t turn) const;
    void sort_turn_of(std::size_t place) const;

    std::string names_;
    std::array<std::uint32_t, turns + 1> starts_{};  // Of each turn, in `items_`.
    mutable std::vector<Item> items_;
    mutable std::bitset<turns> is_sorted_;
};

}  // namespace tandem::runtime
