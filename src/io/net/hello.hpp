// The first packet in each direction of a connection.
#pragma once

#include <string>

#include "base/ids.hpp"
#include "base/version.hpp"
#include "base/wire.hpp"
#include "io/net/listener.hpp"

namespace tandem::net {

struct Hello {
    // Its program's, or the newest that 0.6.1 lets in. First in every version, so that a mismatch can be named.
    Protocol protocol = oldest_protocol + 1;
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
