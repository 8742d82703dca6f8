// What the streams of one connection in the binary protocol need of its session.
#pragma once

#include "gateway/consumers.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::gateway {

class Outlet {
public:
    virtual ~Outlet() = default;

    virtual void send_frame(const to_client::Any& frame) = 0;
    virtual void refuse(CallId id, const Refusal& refusal) = 0;
    virtual void describe_type_of(ByteView message) = 0;
    virtual IsWanted while_client_waits() = 0;
    // If so, the streams are resumed once it is not.
    virtual bool note_if_full() = 0;
};

}  // namespace tandem::gateway
