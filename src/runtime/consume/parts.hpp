// What the readers of a consumer's parts have acknowledged. A part is a range of the hashes of names. Every shard hears
// of every part's acknowledgement, so they all agree on where a part's stream starts.
#pragma once

#include "protocol/consumer_requests.hpp"

namespace tandem::runtime {

void acknowledge_part(AcknowledgedParts& parts, Range part, StreamPosition through);
void acknowledge_parts(AcknowledgedParts& parts, const AcknowledgedParts& more);

// Every record of the part up to here has been acknowledged.
StreamPosition acknowledged_in(const AcknowledgedParts& parts, Range part);
// No record of the part past here has been.
StreamPosition furthest_acknowledged_in(const AcknowledgedParts& parts, Range part);

}  // namespace tandem::runtime
