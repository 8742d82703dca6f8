#include "gateway/outside/service_sockets.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace tandem::gateway {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

TEST(ServiceSockets, OnlyTheConnectionThatWasSilentIsShut) {
    boost::asio::io_context io;
    tcp::acceptor service(io, {boost::asio::ip::address_v4::loopback(), 0});
    const tcp::endpoint at = service.local_endpoint();
    ServiceSockets sockets;
    curl_sockaddr kind{.family = AF_INET, .socktype = SOCK_STREAM};
    const curl_socket_t socket = ServiceSockets::open(&sockets, CURLSOCKTYPE_IPCXN, &kind);
    ASSERT_EQ(::connect(socket, at.data(), static_cast<socklen_t>(at.size())), 0);
    const tcp::socket accepted = service.accept();
    const long port = accepted.remote_endpoint().port();
    const auto is_open = [&] { return ::send(socket, "x", 1, MSG_NOSIGNAL) == 1; };

    std::this_thread::sleep_for(100ms);
    sockets.shut_if_silent(port, 1h);
    sockets.shut_if_silent(port + 1, 50ms);
    EXPECT_TRUE(is_open());
    sockets.shut_if_silent(port, 50ms);
    EXPECT_FALSE(is_open());
    ServiceSockets::close(&sockets, socket);
}

}  // namespace
}  // namespace tandem::gateway
