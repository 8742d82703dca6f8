#include "client/socket.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <sys/socket.h>

#include <boost/url/parse.hpp>
#include <system_error>

#include <linux/tcp.h>

#include "io/net/server_name.hpp"

namespace tandem::client {
namespace {

std::shared_ptr<SSL_CTX> trust(const std::string& authority) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> pem(BIO_new_mem_buf(authority.c_str(), -1), BIO_free);
    std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    // There are two while a cluster changes its keys.
    std::size_t certificates = 0;
    for (; X509* const certificate = PEM_read_bio_X509(pem.get(), nullptr, nullptr, nullptr); ++certificates) {
        X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), certificate);
        X509_free(certificate);
    }
    ERR_clear_error();  // The end of the text counts as one.
    if (certificates == 0)
        throw ClientError("an https endpoint needs the cluster's certificate authority, in PEM, as `ca`");
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
    // A dead box's clients all reconnect at once, and P-384 costs each side 15 times as much. A box can still insist.
    SSL_CTX_set1_groups_list(context.get(), "X25519:P-256:P-384:P-521");
    return context;
}

// OpenSSL spoils a session when a connection that has it ends abruptly, so none is shared.
Ticket copy_of(const SSL_SESSION* session) {
    return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

tcp_info tcp_info_of(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
}

}  // namespace

std::shared_ptr<addrinfo> look_up(const Target& target, std::string& failure) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    const int error = ::getaddrinfo(target.host.c_str(), target.port.c_str(), &hints, &found);
    if (error == 0) return {found, freeaddrinfo};
    failure = ::gai_strerror(error);
    return nullptr;
}

std::vector<Target> targets_of(const Access& access) {
    if (access.endpoints.empty()) throw ClientError("a client needs at least one endpoint");
    std::vector<Target> targets;
    std::shared_ptr<SSL_CTX> tls;
    for (const std::string& endpoint : access.endpoints) {
        const auto url = boost::urls::parse_uri(endpoint);
        if (!url || (url->scheme() != "http" && url->scheme() != "https") || !url->has_port()) {
            throw ClientError(fmt::format("the endpoint \"{}\" is not like https://10.0.0.1:7400", endpoint));
        }
        const bool secure = url->scheme() == "https";
        if (secure && !tls) tls = trust(access.ca);
        targets.push_back({endpoint, url->host_address(), std::string(url->port()), secure ? tls : nullptr});
    }
    return targets;
}

void Socket::FreeTls::operator()(SSL* tls) const {
    SSL_free(tls);
}

Socket::Socket(const Target& target) : next_address_(target.next_address) {
    connect(target);
    if (target.tls && failure_.empty()) start_tls(target);
}

void Socket::connect(const Target& target) {
    const std::shared_ptr<addrinfo> found = target.address ? target.address : look_up(target, failure_);
    if (!found) return;
    std::vector<const addrinfo*> addresses;
    for (const addrinfo* each = found.get(); each != nullptr; each = each->ai_next) addresses.push_back(each);
    own_address_ = (*next_address_)++ % addresses.size();
    const addrinfo* const address = addresses[own_address_];
    fd_.reset(::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!fd_) return check_errno();
    const int on = 1;
    ::setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (::connect(fd(), address->ai_addr, address->ai_addrlen) < 0) check_errno();
}

// OpenSSL writes into memory, because its own writes to a broken socket would raise SIGPIPE in the user's program.
void Socket::start_tls(const Target& target) {
    tls_.reset(SSL_new(target.tls.get()));
    SSL_set_bio(tls_.get(), BIO_new_socket(fd(), BIO_NOCLOSE), BIO_new(BIO_s_mem()));
    SSL_set1_host(tls_.get(), target.host.c_str());
    net::name_server(tls_.get(), target.host);
    SSL_set_connect_state(tls_.get());
    ticket_ = target.ticket;
    if (*ticket_) SSL_set_session(tls_.get(), copy_of(ticket_->get()).get());
}

// A box sends its ticket before its first words.
void Socket::keep_ticket() {
    const SSL_SESSION* const session = SSL_get_session(tls_.get());
    if (session != nullptr && SSL_SESSION_is_resumable(session) == 1) *ticket_ = copy_of(session);
    ticket_.reset();
}

void Socket::send() {
    if (tls_ && failure_.empty()) encrypt();
    if (wire_.empty() || !failure_.empty()) return;
    const ssize_t sent = ::send(fd(), wire_.data(), wire_.size(), MSG_NOSIGNAL);
    // A box that refuses early closes without reading it all. Its answer says why, and reading finds the end after
    // that.
    if (sent < 0 && (errno == EPIPE || errno == ECONNRESET)) return wire_.clear();
    if (sent < 0) return check_errno();
    wire_.consume(static_cast<std::size_t>(sent));
}

void Socket::encrypt() {
    ERR_clear_error();
    if (SSL_is_init_finished(tls_.get()) == 0) check_tls(SSL_do_handshake(tls_.get()));
    std::size_t count = 0;
    if (SSL_is_init_finished(tls_.get()) != 0 && !plain_.empty()) {
        check_tls(SSL_write_ex(tls_.get(), plain_.data(), plain_.size(), &count));
        plain_.consume(count);
    }
    BIO* const encrypted = SSL_get_wbio(tls_.get());
    const std::size_t waiting = BIO_ctrl_pending(encrypted);
    if (waiting != 0 && BIO_read_ex(encrypted, wire_.reserve(waiting), waiting, &count) == 1) wire_.grow(count);
}

bool Socket::receive(Buffer& into, std::size_t most) {
    constexpr std::size_t room = std::size_t{64} << 10U;
    std::size_t total = 0;
    while (failure_.empty() && total < most) {
        const std::size_t count = tls_ ? read_tls(into.reserve(room), room) : read_plain(into.reserve(room), room);
        into.grow(count);
        total += count;
        // A short read has emptied a plain socket, which saves asking again. TLS gives one record at a time.
        if (count == 0 || (!tls_ && count < room)) break;
    }
    if (total != 0) *next_address_ = own_address_;
    if (total != 0 && ticket_) keep_ticket();
    return total != 0;
}

bool Socket::is_established() const {
    if (!failure_.empty()) return false;
    sockaddr_storage peer{};
    socklen_t size = sizeof peer;
    return tls_ ? SSL_is_init_finished(tls_.get()) != 0
                : ::getpeername(fd(), reinterpret_cast<sockaddr*>(&peer), &size) == 0;
}

std::uint64_t Socket::arrivals() const {
    const tcp_info info = tcp_info_of(fd());
    return info.tcpi_bytes_received + info.tcpi_rcv_ooopack;
}

Duration Socket::shortest_round_trip() const {
    const tcp_info info = tcp_info_of(fd());
    return Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

void Socket::discard_on_close() const {
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(fd(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

std::size_t Socket::read_plain(char* into, std::size_t room) {
    const ssize_t count = ::recv(fd(), into, room, 0);
    if (count > 0) return static_cast<std::size_t>(count);
    if (count == 0) failure_ = "the box closed the connection";
    if (count < 0) check_errno();
    return 0;
}

std::size_t Socket::read_tls(char* into, std::size_t room) {
    ERR_clear_error();
    std::size_t count = 0;
    check_tls(SSL_read_ex(tls_.get(), into, room, &count));
    return count;
}

void Socket::check_tls(int result) {
    const int error = SSL_get_error(tls_.get(), result);
    if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return;
    const auto verdict = SSL_get_verify_result(tls_.get());
    const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
    was_refused_ = error == SSL_ERROR_SSL && SSL_is_init_finished(tls_.get()) == 0 &&
                   ERR_GET_REASON(ERR_peek_last_error()) != SSL_R_UNEXPECTED_EOF_WHILE_READING;
    if (verdict != X509_V_OK) {
        failure_ = fmt::format("its certificate is not trusted: {}", X509_verify_cert_error_string(verdict));
    } else if (error == SSL_ERROR_SYSCALL && errno != 0) {
        fail_with_errno();
    } else {
        failure_ = fmt::format("TLS ended: {}", reason == nullptr ? "the box closed the connection" : reason);
    }
}

void Socket::check_errno() {
    if (errno != EAGAIN && errno != EINTR && errno != EINPROGRESS) fail_with_errno();
}

void Socket::fail_with_errno() {
    was_refused_ = errno == ECONNREFUSED;
    failure_ = std::generic_category().message(errno);
}

}  // namespace tandem::client
