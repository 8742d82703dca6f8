// A backlog lets its records go in order, so one record that a part has not acknowledged would keep all the later ones
// of the other parts, until they fill the quota. Sifting takes those out from behind it.
#pragma once

#include "runtime/consume/consumers.hpp"

namespace tandem::runtime {

// Each call sifts only a few blocks, so that it is quick however large the backlog is.
void sift_backlog(BlockSite site, Consumer& consumer, const AcknowledgedParts& parts);

}  // namespace tandem::runtime
