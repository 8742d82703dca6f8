// What control threads tell each other. Every frame may be lost or repeated.
#pragma once

#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem::control_frame {

// `origin` is that of the sender's map, or zero if it has none.
struct ForAgent {
    wire::Fixed64 origin{};
    ByteView frame;
};
struct ForSeats {
    wire::Fixed64 origin{};
    ByteView frame;
};
struct Leaving {
    std::uint64_t incarnation = 0;
};

// One step of a search: from the asker to a witness, on to the sought box, and back the same way.
struct Search {
    enum class Step : std::uint8_t { seek, knock, here, found };
    Step step = Step::seek;
    BoxId asker = 0;
    BoxId sought = 0;
};

// To a box that the sender's map has removed. Answered by RanApart, if it did.
struct Expelled {
    ByteView map;
};
struct RanApart {
    WallTime since;
};

using Any = std::variant<ForAgent, ForSeats, Leaving, Search, Expelled, RanApart>;

}  // namespace tandem::control_frame
