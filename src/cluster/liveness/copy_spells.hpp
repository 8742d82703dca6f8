// When each box last sent or took copies of shards, as the maps show it.
#pragma once

#include <vector>

#include "cluster/map/map.hpp"
#include "cluster/post.hpp"

namespace tandem {

class CopySpells {
public:
    void follow(const Map& map, Instant now);

    // Whether the box was copying at that time, or resting after it: a copy on disk has yet to be loaded and caught up.
    [[nodiscard]] bool covers(BoxId box, Instant time) const;
    [[nodiscard]] bool had_ended(BoxId box, Instant time) const;
    // A rest is longer than the copying before it, so it grows with the shards and with the box's load.
    // A `strained` box takes the longest, and no more: the moves may be what relieves it.
    [[nodiscard]] bool has_rested(BoxId box, bool strained, Instant now) const;

private:
    struct Spell {
        Instant series_began = long_ago;  // Spells with short breaks between them form a series.
        Instant began = long_ago;
        Instant ended = long_ago;  // Far ahead while it lasts.

        [[nodiscard]] Instant rested() const;
    };
    std::vector<Spell> spells_;
};

}  // namespace tandem
