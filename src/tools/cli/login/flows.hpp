// The two ways in which a person at a terminal signs in. Each tells them what to do, waits, and returns the provider's
// answer with the tokens.
#pragma once

#include "tools/cli/login/kept_sign_in.hpp"

namespace tandem::cli {

// The code flow with PKCE, whose browser returns to a port on loopback (RFC 8252). With zero, any port will do.
boost::json::object sign_in_by_browser(const SignInPlace& place, std::uint16_t port);
// For a browser on another machine (RFC 8628).
boost::json::object sign_in_by_device_code(const SignInPlace& place);

}  // namespace tandem::cli
