// The first packet in each direction of a connection.
#pragma once

#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "io/net/listener.hpp"

namespace tandem::net {

// Covers the frames of every service too, so it rises with any change that an older host would misread.
constexpr std::uint32_t link_format = 5;

struct Hello {
    std::uint32_t format = link_format;  // First in every format, so that a mismatch can be named.
    wire::Fixed64 cluster{};
    LaneId lanes = 0;
    Service service{};
    Endpoint from;
    Endpoint to;
};

enum class Verdict : std::uint8_t {
    welcome,
    crossed,  // Both ends dialled at once, and the other call is the one to keep.
    rejected,
};

struct Reply {
    Verdict verdict{};
    std::string reason;
};

}  // namespace tandem::net
