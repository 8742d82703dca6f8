#pragma once

#include <arpa/inet.h>
#include <openssl/ssl.h>

#include <string>

namespace tandem::net {

// Names the host in the TLS greeting, by which a balancer may route. The standard allows no address there.
inline void name_server(SSL* tls, std::string host) {
    in6_addr address{};
    if (::inet_pton(AF_INET, host.c_str(), &address) == 1 || ::inet_pton(AF_INET6, host.c_str(), &address) == 1) return;
    SSL_ctrl(tls, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host.data());
}

}  // namespace tandem::net
