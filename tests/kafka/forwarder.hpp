// Passes the connections to one port of loopback on to another, so that a new mock can answer at an old one's address.
#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <memory>
#include <thread>

namespace tandem::support {

class Forwarder {
public:
    // Each is as in "127.0.0.1:9092".
    Forwarder(const std::string& from, const std::string& to)
        : acceptor_(io_, endpoint_of(from)), to_(endpoint_of(to)) {
        accept();
        thread_ = std::jthread([this] { io_.run(); });
    }
    Forwarder(const Forwarder&) = delete;
    Forwarder& operator=(const Forwarder&) = delete;
    ~Forwarder() { io_.stop(); }

private:
    using Tcp = boost::asio::ip::tcp;
    using Socket = std::shared_ptr<Tcp::socket>;
    using Error = boost::system::error_code;

    static Tcp::endpoint endpoint_of(const std::string& address) {
        return {boost::asio::ip::address_v4::loopback(),
                static_cast<std::uint16_t>(std::stoi(address.substr(address.find(':') + 1)))};
    }

    void accept() {
        acceptor_.async_accept([this](Error error, Tcp::socket accepted) {
            const auto client = std::make_shared<Tcp::socket>(std::move(accepted));
            const auto server = std::make_shared<Tcp::socket>(io_);
            server->connect(to_, error);
            copy(client, server);
            copy(server, client);
            accept();
        });
    }

    static void copy(const Socket& from, const Socket& to) {
        const auto bytes = std::make_shared<std::array<char, 4096>>();
        from->async_read_some(boost::asio::buffer(*bytes), [=](Error error, std::size_t size) {
            if (!error) boost::asio::write(*to, boost::asio::buffer(*bytes, size), error);
            if (!error) return copy(from, to);
            to->close(error);
        });
    }

    boost::asio::io_context io_;
    Tcp::acceptor acceptor_;
    Tcp::endpoint to_;
    std::jthread thread_;
};

}  // namespace tandem::support
