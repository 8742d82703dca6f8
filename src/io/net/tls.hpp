// The TLS settings of every link: version 1.3, AES-128-GCM, and a certificate from the cluster's CA at both ends.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "io/config/box_config.hpp"

namespace tandem::net {

// Throws if the keys are malformed or do not belong together.
boost::asio::ssl::context link_tls_context(const Keys& keys);

}  // namespace tandem::net
