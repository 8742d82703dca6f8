// Where the compact form (patterns.hpp) cuts Tandem's own records. Bytes that are not what these expect only take more
// room.
#pragma once

#include "base/wire.hpp"
#include "protocol/compact/writer.hpp"

namespace tandem::compact {

namespace family {
enum : Family {
    other,
    request,
    receiver,
    producer,
    input,
    notes,
    parcel,
    addressee,
    sender,
    letter,
    request_end,
    answer,
    confirmation,
    relay,
    bundle,
    steps
};
}  // namespace family

// Each ends the open piece, which is the head of a frame, as one of that key, and then cuts the frame's payload.
void cut_request(Writer& writer, ByteView payload, std::uint64_t key);
void cut_parcel(Writer& writer, ByteView payload, std::uint64_t key);

// Frames of event::Any.
void cut_events(Writer& writer, ByteView events);

}  // namespace tandem::compact
