#include "gateway/client_port.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/os/file.hpp"
#include "base/os/retransmission.hpp"
#include "gateway/limits.hpp"
#include "gateway/socket_connection.hpp"

namespace tandem::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ReusePort = asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT>;

constexpr std::size_t connections_to_refuse_politely = 32;

// Clients may use half of the host's descriptors, so that they can never starve the journal or the links.
std::size_t connection_limit(LaneId lanes) {
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
    return std::min<std::size_t>(limits::connections, files.rlim_max / 2 / lanes);
}

asio::ssl::context server_tls_context(const BoxConfig& config) try {
    asio::ssl::context tls(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
    const bool has_own = !config.client_certificate.empty();
    const std::string certificate = has_own ? os::read_file(config.client_certificate) : config.keys.certificate;
    const std::string key = has_own ? os::read_file(config.client_key) : config.keys.private_key;
    tls.use_private_key(asio::buffer(key), asio::ssl::context::pem);
    tls.use_certificate_chain(asio::buffer(certificate));
    if (SSL_CTX_check_private_key(tls.native_handle()) != 1) throw std::runtime_error("they do not belong together");
    return tls;
} catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("'client_certificate' and 'client_key' cannot be used: {}", error.what()));
}

tcp::acceptor listen_on(asio::io_context& io, const BoxAddress& box) try {
    const std::string port = std::to_string(box.port + client_port);
    const tcp::endpoint endpoint = *tcp::resolver(io).resolve(box.address, port, tcp::resolver::passive).begin();
    tcp::acceptor acceptor(io, endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.set_option(ReusePort(true));
    // Accepted sockets inherit these three.
    acceptor.set_option(tcp::no_delay(true));
    acceptor.set_option(tcp::acceptor::keep_alive(true));
    // A lone record has no later packet to show its loss, and each further loss would otherwise double its wait.
    os::retransmit_promptly(acceptor.native_handle(), std::chrono::milliseconds(50));  // Above a delayed ACK.
    acceptor.bind(endpoint);
    acceptor.listen();
    acceptor.non_blocking(true);
    return acceptor;
} catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen for clients on {}:{}: {}", box.address, box.port, error.code().message()));
}

}  // namespace

ClientPort::ClientPort(asio::io_context& io, Services& services)
    : services_(services),
      most_connections_(connection_limit(services.config.lanes)),
      acceptor_(listen_on(io, listening_address(services.config))),
      pause_(io),
      handshakes_(io, limits::greeting_time) {
    const BoxConfig& config = services.config;
    if (!is_loopback(config.boxes.at(config.self).address)) tls_.emplace(server_tls_context(config));
    accept();
}

ClientPort::~ClientPort() {
    while (!connections_.empty()) connections_.front()->close();
}

void ClientPort::accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
        if (error == asio::error::operation_aborted) return;
        if (!error) {
            admit(std::move(socket));
            accept_those_waiting();
            return accept();
        }
        spdlog::warn("cannot accept a client: {}", error.message());
        pause_.expires_after(std::chrono::milliseconds(100));
        pause_.async_wait([this](boost::system::error_code cancelled) {
            if (!cancelled) accept();
        });
    });
}

// The kernel's queue is in order of arrival, so a crowd must not wait there for its handshakes.
void ClientPort::accept_those_waiting() {
    constexpr int most_in_a_turn = 256;
    boost::system::error_code error;
    for (int taken = 0; taken < most_in_a_turn && !handshakes_.empty(); ++taken) {
        tcp::socket socket = acceptor_.accept(error);
        if (error) return;
        admit(std::move(socket));
    }
}

void ClientPort::admit(tcp::socket socket) {
    hurry();
    if (size() >= most_connections_) close_an_idle_connection();
    if (size() >= most_connections_ + connections_to_refuse_politely) return;
    const bool over_limit = size() >= most_connections_;
    connections_.push_back(
        std::make_shared<SocketConnection>(*this, std::move(socket), tls_ ? &*tls_ : nullptr, over_limit));
    connections_.back()->start(std::prev(connections_.end()));
}

// Those passed over go to the back, so the search resumes where it left off and meets the newest connections last.
void ClientPort::close_an_idle_connection() {
    for (std::size_t left = size(); left > 0; --left) {
        if (connections_.front()->is_idle()) return connections_.front()->close();
        connections_.splice(connections_.end(), connections_, connections_.begin());
    }
}

void ClientPort::flush() {
    while (!to_flush_.empty()) {
        const auto connection = std::move(to_flush_.back());
        to_flush_.pop_back();
        connection->flush();
    }
}

void ClientPort::on_cluster_change() {
    for (const auto& connection : connections_) connection->on_cluster_change();
}

void ClientPort::on_change_for_people() {
    for (const auto& connection : connections_) {
        if (connection->streams_to_person()) connection->on_cluster_change();
    }
}

void ClientPort::on_cut_off() {
    for (const auto& connection : connections_) connection->on_cut_off();
}

}  // namespace tandem::gateway
