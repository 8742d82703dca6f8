// One connection while it is being opened. Every wait ends by a deadline.
#pragma once

#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <stdexcept>
#include <string>

#include "io/net/connection.hpp"
#include "io/net/links.hpp"

namespace tandem::net {

namespace asio = boost::asio;

class CallFailed : public std::runtime_error {
public:
    explicit CallFailed(const std::string& why, LinkFault fault = LinkFault::unreachable)
        : std::runtime_error(why), fault_(fault) {}
    [[nodiscard]] LinkFault fault() const { return fault_; }

private:
    LinkFault fault_;
};

// A non-blocking socket. Throws CallFailed.
os::Fd begin_to_connect(const asio::ip::address& from, const asio::ip::tcp::endpoint& to);

// Its coroutines throw CallFailed or boost::system::system_error.
class Call : public std::enable_shared_from_this<Call> {
public:
    Call(const asio::any_io_executor& executor, SSL_CTX* tls);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // Returns with TLS established.
    asio::awaitable<void> dial(asio::ip::address from, asio::ip::tcp::endpoint to);
    void answer(asio::ip::tcp::socket socket);

    [[nodiscard]] bool peer_is(BoxId box) const { return connection_->peer_is(box); }
    void send(ByteView packet);
    asio::awaitable<std::string> receive();
    asio::awaitable<void> pause(Duration time);

    // Makes the present wait and all later ones fail.
    void abandon();
    [[nodiscard]] bool abandoned() const { return abandoned_; }
    std::unique_ptr<Connection> take_connection();

private:
    asio::awaitable<os::Fd> connect(asio::ip::address from, asio::ip::tcp::endpoint to);
    void adopt(os::Fd socket, Connection::Side side);
    void expire_after(Duration time);
    asio::awaitable<void> wait(asio::posix::stream_descriptor::wait_type readiness);
    asio::awaitable<void> exchange();

    SSL_CTX* tls_;
    std::unique_ptr<Connection> connection_;
    asio::posix::stream_descriptor watched_;  // Owns the attempts' epoll set, then borrows the connection's socket.
    asio::steady_timer deadline_;
    asio::steady_timer pause_;
    bool abandoned_ = false;
    bool expired_ = false;
};

}  // namespace tandem::net
