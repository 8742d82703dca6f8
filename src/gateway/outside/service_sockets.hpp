// The sockets that libcurl has open to services. When a call over HTTP/2 times out, libcurl ends only its stream, and
// would send every later attempt down a connection that a firewall has forgotten.
#pragma once

#include <curl/curl.h>

#include <set>

#include "base/ids.hpp"

namespace tandem::gateway {

class ServiceSockets {
public:
    // libcurl's callbacks. `sockets` points to one of these.
    static curl_socket_t open(void* sockets, curlsocktype purpose, curl_sockaddr* address);
    static int close(void* sockets, curl_socket_t socket);

    // Breaks the connection from that port, if nothing has come over it for about so long. libcurl then opens another.
    void shut_if_silent(long local_port, Duration silence) const;

private:
    std::set<curl_socket_t> open_;
};

}  // namespace tandem::gateway
