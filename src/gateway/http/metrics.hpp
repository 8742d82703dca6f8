// Prometheus metrics. Labels name a box or a process type and never a process, so the number of series stays small.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// For as long as the result lasts, it counts in the metrics of this host.
std::shared_ptr<Figures> register_figures();

}  // namespace tandem::gateway
