#include "io/net/call.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/os/retransmission.hpp"

namespace tandem::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr Duration handshake_timeout = 5s;
constexpr Duration attempt_gap = 100ms;
constexpr std::size_t attempts_per_call = 15;

void set_option(int socket, int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof value);
}

void require_no_error(int error) {
    if (error == 0) return;
    throw CallFailed(std::generic_category().message(error),
                     error == ECONNREFUSED ? LinkFault::refused : LinkFault::unreachable);
}

void tune(int socket) {
    // A lane reads once a beat, so the kernel may never see cause to grow its 128 KiB buffer. Raising the low-water
    // mark for a moment grows it, where SO_RCVBUF would be capped at 208 KiB and end the kernel's own tuning.
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1 << 20);
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
    os::retransmit_promptly(socket, 20ms);
    // Frees what waits for a peer that is gone, or has stopped reading.
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 3000);
    // Keeps an idle link in the memory of firewalls.
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    ::fcntl(socket, F_SETFD, FD_CLOEXEC);
}

}  // namespace

os::Fd begin_to_connect(const asio::ip::address& from, const tcp::endpoint& to) {
    os::Fd socket(::socket(to.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!socket) require_no_error(errno);
    tune(socket.get());  // Now, since the first round trip sets the pause before a resend.
    // Otherwise each link would take a port of its own, and many boxes on one machine would run out.
    set_option(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const tcp::endpoint source(from, 0);
    if (::bind(socket.get(), source.data(), source.size()) != 0) require_no_error(errno);
    if (::connect(socket.get(), to.data(), to.size()) != 0 && errno != EINPROGRESS) require_no_error(errno);
    return socket;
}

Call::Call(const asio::any_io_executor& executor, SSL_CTX* tls)
    : tls_(tls), watched_(executor), deadline_(executor), pause_(executor) {}

Call::~Call() {
    if (connection_) watched_.release();
}

asio::awaitable<void> Call::dial(asio::ip::address from, tcp::endpoint to) {
    adopt(co_await connect(from, to), Connection::Side::dialling);
    expire_after(handshake_timeout);
    while (!connection_->secured()) co_await exchange();
}

// TCP repeats a lost SYN only after a second. A new attempt at short intervals finds a healed network soon, while the
// earlier ones stay open for a peer that is far away.
asio::awaitable<os::Fd> Call::connect(asio::ip::address from, tcp::endpoint to) {
    watched_.assign(::epoll_create1(EPOLL_CLOEXEC));
    std::vector<os::Fd> attempts;
    epoll_event ended{};
    do {
        if (abandoned_ || attempts.size() == attempts_per_call) throw CallFailed("timed out");
        epoll_event wanted{.events = EPOLLOUT, .data = {.u64 = attempts.size()}};
        ::epoll_ctl(watched_.native_handle(), EPOLL_CTL_ADD, attempts.emplace_back(begin_to_connect(from, to)).get(),
                    &wanted);
        expire_after(attempt_gap);
        co_await watched_.async_wait(asio::posix::stream_descriptor::wait_read, asio::as_tuple(asio::use_awaitable));
    } while (::epoll_wait(watched_.native_handle(), &ended, 1, 0) != 1);
    watched_.close();

    os::Fd socket = std::move(attempts[ended.data.u64]);
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    require_no_error(error);
    co_return socket;
}

void Call::answer(tcp::socket socket) {
    tune(socket.native_handle());
    adopt(os::Fd(socket.release()), Connection::Side::answering);
    expire_after(handshake_timeout);
}

void Call::adopt(os::Fd socket, Connection::Side side) {
    connection_ = std::make_unique<Connection>(std::move(socket), tls_, side);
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
    expired_ = false;
    deadline_.expires_after(time);
    deadline_.async_wait(
        [weak = weak_from_this(), expiry = deadline_.expiry()](const boost::system::error_code& cancelled) {
            const auto call = weak.lock();
            if (cancelled || !call || call->deadline_.expiry() != expiry) return;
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
