// Accepts a gateway's clients, and keeps their number within bounds. When it is full, an idle connection makes room for
// a new one, so clients that connect and say nothing cannot lock others out.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <optional>

#include "gateway/handshakes.hpp"
#include "gateway/services.hpp"

namespace tandem::gateway {

class SocketConnection;

class ClientPort {
public:
    using Connections = std::list<std::shared_ptr<SocketConnection>>;

    // Throws std::runtime_error if it cannot listen.
    ClientPort(boost::asio::io_context& io, Services& services);
    ~ClientPort();
    ClientPort(const ClientPort&) = delete;
    ClientPort& operator=(const ClientPort&) = delete;

    [[nodiscard]] std::size_t size() const { return connections_.size(); }
    // Ends a turn: one write for each connection that has output.
    void flush();
    void on_cluster_change();
    // As `on_cluster_change`, for the streams of people alone, since some token of theirs expires every second.
    void on_change_for_people();
    void on_cut_off();
    // Handshakes and large transfers take many steps, so the gateway must not rest between those.
    [[nodiscard]] bool is_in_a_hurry() const { return services_.now() < hurry_until_; }

    // For connections.
    Services& services() { return services_; }
    Handshakes& handshakes() { return handshakes_; }
    void hurry() { hurry_until_ = steady_now() + std::chrono::milliseconds(100); }
    void flush_later(std::shared_ptr<SocketConnection> connection) { to_flush_.push_back(std::move(connection)); }
    void forget(Connections::iterator place) { connections_.erase(place); }

private:
    void accept();
    void accept_those_waiting();
    void admit(boost::asio::ip::tcp::socket socket);
    void close_an_idle_connection();

    Services& services_;
    std::size_t most_connections_;
    std::optional<boost::asio::ssl::context> tls_;
    boost::asio::ip::tcp::acceptor acceptor_;
    boost::asio::steady_timer pause_;
    Handshakes handshakes_;
    Connections connections_;
    std::vector<std::shared_ptr<SocketConnection>> to_flush_;
    Instant hurry_until_;
};

}  // namespace tandem::gateway
