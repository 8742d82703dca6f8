// Serves HTTP/1.1 requests, one at a time. A request is authenticated, routed and measured against its limit as soon as
// its headers are in, so the gateway holds no body for a client that it would turn down.
#pragma once

#include "gateway/services.hpp"
#include "gateway/session.hpp"

namespace tandem::gateway {

std::shared_ptr<Session> make_http_session(Connection& connection, Services& services);

}  // namespace tandem::gateway
