// For tests that make a log's entries by hand.
#pragma once

#include "protocol/entry.hpp"

namespace tandem::rig {

// What the events of that entry must begin with: the first of a log names its protocol.
inline Buffer opening_of(LogIndex index) {
    Buffer events;
    if (index == LogIndex{1}) wire::put_frame<event::Any>(events, event::UseProtocol{newest_protocol});
    return events;
}

}  // namespace tandem::rig
