#include "io/net/call.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/os/retransmission.hpp"

namespace tandem::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr Duration handshake_timeout = 5s;

void set_option(int socket, int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof value);
}

void tune(int socket) {
    // A lane reads once a beat, so the kernel may never see cause to grow its 128 KiB buffer. Raising the low-water
    // mark for a moment grows it, where SO_RCVBUF would be capped at 208 KiB and end the kernel's own tuning.
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1 << 20);
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
    // From Linux 6.15 on. Older kernels refuse this and recover more slowly.
    constexpr int tcp_rto_max_ms = 44;
    set_option(socket, IPPROTO_TCP, tcp_rto_max_ms, 1000);
    os::retransmit_promptly(socket, 20ms);
    // Dialling afresh is quicker than waiting out TCP's doubling pauses.
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 3000);
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    ::fcntl(socket, F_SETFD, FD_CLOEXEC);
}

}  // namespace

Call::Call(const asio::any_io_executor& executor, SSL_CTX* tls)
    : tls_(tls), watched_(executor), deadline_(executor), pause_(executor) {}

Call::~Call() {
    watched_.release();
}

asio::awaitable<void> Call::dial(asio::ip::address from, tcp::endpoint to, Duration connect_timeout) {
    tcp::socket socket(watched_.get_executor(), to.protocol());
    socket.non_blocking(true);
    // Otherwise each link would take a port of its own, and many boxes on one machine would run out.
    set_option(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket.bind({from, 0});
    adopt(std::move(socket), Connection::Side::dialling);

    int error = ::connect(connection_->fd(), to.data(), to.size()) == 0 ? 0 : errno;
    if (error == EINPROGRESS) {
        expire_after(connect_timeout);
        co_await wait(asio::posix::stream_descriptor::wait_write);
        socklen_t size = sizeof error;
        ::getsockopt(connection_->fd(), SOL_SOCKET, SO_ERROR, &error, &size);
    }
    if (error != 0) {
        throw CallFailed(std::generic_category().message(error),
                         error == ECONNREFUSED ? LinkFault::refused : LinkFault::unreachable);
    }
    expire_after(handshake_timeout);
    while (!connection_->secured()) co_await exchange();
}

void Call::answer(tcp::socket socket) {
    adopt(std::move(socket), Connection::Side::answering);
    expire_after(handshake_timeout);
}

void Call::adopt(tcp::socket socket, Connection::Side side) {
    connection_ = std::make_unique<Connection>(os::Fd(socket.release()), tls_, side);
    tune(connection_->fd());
    watched_.assign(connection_->fd());
}

void Call::send(ByteView packet) {
    connection_->enqueue(packet);
    connection_->transmit();
}

asio::awaitable<std::string> Call::receive() {
    for (;;) {
        if (const auto packet = connection_->packets().next()) co_return std::string(*packet);
        if (connection_->packets().damaged()) throw CallFailed("the peer does not speak Tandem's link format");
        co_await exchange();
    }
}

// A handshake is far smaller than a socket's buffer, so sending never has to wait.
asio::awaitable<void> Call::exchange() {
    connection_->transmit();
    co_await wait(asio::posix::stream_descriptor::wait_read);
    std::array<char, 4096> scratch{};
    if (connection_->receive(scratch)) co_return;
    connection_->transmit();  // TLS's alert tells the other end why.
    throw CallFailed(connection_->failure());
}

asio::awaitable<void> Call::wait(asio::posix::stream_descriptor::wait_type readiness) {
    if (!abandoned_ && !expired_) co_await watched_.async_wait(readiness, asio::as_tuple(asio::use_awaitable));
    if (abandoned_ || expired_) throw CallFailed("timed out");
}

asio::awaitable<void> Call::pause(Duration time) {
    pause_.expires_after(time);
    if (!abandoned_) co_await pause_.async_wait(asio::as_tuple(asio::use_awaitable));
    if (abandoned_ || expired_) throw CallFailed("timed out");
}

void Call::expire_after(Duration time) {
    deadline_.expires_after(time);
    deadline_.async_wait([weak = weak_from_this()](const boost::system::error_code& cancelled) {
        const auto call = weak.lock();
        if (cancelled || !call) return;
        call->expired_ = true;
        if (call->watched_.is_open()) call->watched_.cancel();
    });
}

void Call::abandon() {
    abandoned_ = true;
    pause_.cancel();
    if (watched_.is_open()) watched_.cancel();
}

std::unique_ptr<Connection> Call::take_connection() {
    watched_.release();
    return std::move(connection_);
}

}  // namespace tandem::net
