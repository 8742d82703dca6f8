// How often a save has met each object. Every event fills one, so it is a flat table.
#pragma once

#include <vector>

#include "script/engine.hpp"
#include "script/notes.hpp"

namespace tandem::script {

class ObjectCounts {
public:
    struct Count {
        EngineAddress address = 0;
        TypeId type = 0;  // As which it was last met.
        std::uint32_t times = 0;
        bool is_held = false;  // By the handler that is running.
        ObjectId id = 0;

        [[nodiscard]] Value object() const { return tagged(engine_tag_object, address); }
    };

    Count& operator[](Value object) {
        if (2 * all.size() >= places_.size()) grow();
        std::uint32_t& place = places_[slot_of(object)];
        if (place != 0) return all[place - 1];
        place = all.size() + 1;
        return all.emplace_back(Count{static_cast<EngineAddress>(object)});
    }

    // With no times and no id if it has not been met.
    [[nodiscard]] Count find(Value object) const {
        const std::uint32_t place = places_.empty() ? 0 : places_[slot_of(object)];
        return place == 0 ? Count() : all[place - 1];
    }

    std::vector<Count> all;  // In the order in which they were first met.

private:
    [[nodiscard]] std::size_t slot_of(Value object) const {
        constexpr std::uint64_t golden_ratio = 0x9E3779B97F4A7C15;
        const auto address = static_cast<EngineAddress>(object);
        for (std::size_t slot = (address * golden_ratio) >> 40U;; ++slot) {
            const std::uint32_t place = places_[slot &= places_.size() - 1];
            if (place == 0 || all[place - 1].address == address) return slot;
        }
    }

    void grow() {
        constexpr std::size_t fewest_slots = 16;
        places_.assign(std::max(fewest_slots, 4 * places_.size()), 0);
        all.reserve(places_.size() / 2);
        for (std::uint32_t place = 0; place < all.size(); ++place) places_[slot_of(all[place].object())] = place + 1;
    }

    std::vector<std::uint32_t> places_;  // In `all`, counted from 1.
};

}  // namespace tandem::script
