#include "gateway/outside/service_sockets.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

namespace tandem::gateway {
namespace {

// Both versions of IP have the port in the same place.
long local_port_of(int socket) {
    sockaddr_in6 address{};
    socklen_t size = sizeof address;
    return ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 ? ntohs(address.sin6_port) : -1;
}

Duration silence_of(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
    return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

}  // namespace

curl_socket_t ServiceSockets::open(void* sockets, curlsocktype /*purpose*/, curl_sockaddr* address) {
    // A node that the host starts must not inherit it.
    const curl_socket_t socket = ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
    if (socket != CURL_SOCKET_BAD) static_cast<ServiceSockets*>(sockets)->open_.insert(socket);
    return socket;
}

int ServiceSockets::close(void* sockets, curl_socket_t socket) {
    static_cast<ServiceSockets*>(sockets)->open_.erase(socket);
    return ::close(socket);
}

void ServiceSockets::shut_if_silent(long local_port, Duration silence) const {
    // The kernel counts in ticks, and the handshake of a new connection is within the call's time.
    const Duration nearly = silence - silence / 10;
    for (const curl_socket_t socket : open_) {
        if (local_port_of(socket) == local_port && silence_of(socket) >= nearly) ::shutdown(socket, SHUT_RDWR);
    }
}

}  // namespace tandem::gateway
