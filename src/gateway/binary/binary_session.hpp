// Serves the binary protocol of protocol/client_frames.hpp. An input that is valid costs no allocation.
#pragma once

#include "gateway/services.hpp"
#include "gateway/session.hpp"

namespace tandem::gateway {

std::shared_ptr<Session> make_binary_session(Connection& connection, Services& services);

}  // namespace tandem::gateway
