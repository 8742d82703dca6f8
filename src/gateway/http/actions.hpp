// Puts operators' requests into the cluster's history.
#pragma once

#include "gateway/http/routes.hpp"

namespace tandem::gateway {

// If the request is an operator's action, its answer will be recorded, also when the client has gone by then.
// `target` is the path and query as they came.
void record_if_action(const Route& route, std::string_view target, Exchange& exchange);

}  // namespace tandem::gateway
