// What a disk remembers of the ages that it has told to others. Each start ages a disk, so one that was put back from a
// copy could otherwise pass the age that a witness saw, before that witness is there to say so.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

struct AgesTold {
    struct Witness {
        BoxId box = 0;
        std::optional<std::uint64_t> through;  // Empty while it is being told.
        friend bool operator==(const Witness&, const Witness&) = default;
    };

    std::optional<std::uint64_t> to_others;  // Empty until the disk first keeps this record.
    std::vector<Witness> witnesses;

    void begin_run(std::uint64_t age_at_start) {
        for (Witness& witness : witnesses) witness.through = witness.through.value_or(age_at_start);
    }

    void confide_in(const std::vector<BoxId>& boxes, std::uint64_t age_at_start) {
        to_others = to_others.value_or(age_at_start);
        std::erase_if(witnesses, [&](const Witness& witness) { return std::ranges::count(boxes, witness.box) != 0; });
        for (const BoxId box : boxes) witnesses.push_back({box});
    }

    // The disk has recorded the loss of all that any box saw of it up to that age.
    void write_off_through(std::uint64_t age) {
        if (to_others) to_others = std::max(*to_others, age);
        for (Witness& witness : witnesses) {
            if (witness.through) witness.through = std::max(*witness.through, age);
        }
    }

    [[nodiscard]] std::uint64_t greatest_to(BoxId box, std::uint64_t age_at_start) const {
        const auto witness = std::ranges::find(witnesses, box, &Witness::box);
        return (witness == witnesses.end() ? to_others : witness->through).value_or(age_at_start);
    }

    friend bool operator==(const AgesTold&, const AgesTold&) = default;
};

}  // namespace tandem
