// A connection to one endpoint that never blocks, except to look up a host name. Over https the box must prove, with a
// certificate from the cluster's authority, that it has the endpoint's address. Trouble is a state, not an exception.
#pragma once

#include <netdb.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <tandem/client.hpp>
#include <vector>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/os/fd.hpp"

namespace tandem::client {

using Ticket = std::shared_ptr<SSL_SESSION>;

struct Target {
    std::string url;
    std::string host;
    std::string port;
    std::shared_ptr<SSL_CTX> tls;  // Null for http.
    // From the latest connection. With it the next need not parse and check the certificate, which is most of its cost.
    std::shared_ptr<Ticket> ticket = std::make_shared<Ticket>();
    std::shared_ptr<addrinfo> address;  // While it is null, each connection looks the host up.
    // Which of the host's addresses the next connection dials. It moves on unless the box there answers.
    std::shared_ptr<std::size_t> next_address = std::make_shared<std::size_t>();
};

// Blocks for as long as the name server takes. Returns null, and sets `failure`, if the host is not found.
std::shared_ptr<addrinfo> look_up(const Target& target, std::string& failure);

// One for each endpoint. Throws ClientError if there is none, or if one or the authority is malformed.
std::vector<Target> targets_of(const Access& access);

class Socket {
public:
    explicit Socket(const Target& target);

    [[nodiscard]] int fd() const { return fd_.get(); }
    // Empty while all is well. A socket that has failed does nothing more.
    [[nodiscard]] const std::string& failure() const { return failure_; }
    // It has failed because nothing listens there, or something that is not this cluster.
    [[nodiscard]] bool was_refused() const { return was_refused_; }
    // It has connected, and the box has proved who it is.
    [[nodiscard]] bool is_established() const;
    // Whether bytes wait for the socket to become writable.
    [[nodiscard]] bool is_blocked() const { return !wire_.empty(); }

    // Append here, then call `send`.
    Buffer& outgoing() { return tls_ ? plain_ : wire_; }
    void send();
    // Appends what has arrived, up to about `most` bytes. Returns whether anything had.
    bool receive(Buffer& into, std::size_t most = std::size_t{4} << 20U);
    // Grows with each packet that brings new bytes, even if they cannot be read yet.
    [[nodiscard]] std::uint64_t arrivals() const;
    // Zero until the kernel has measured one.
    [[nodiscard]] Duration shortest_round_trip() const;
    // Otherwise the kernel goes on sending what it holds, in competition with the next connection.
    void discard_on_close() const;

private:
    void connect(const Target& target);
    void start_tls(const Target& target);
    void keep_ticket();
    void encrypt();
    std::size_t read_plain(char* into, std::size_t room);
    std::size_t read_tls(char* into, std::size_t room);
    void check_tls(int result);
    void check_errno();
    void fail_with_errno();

    struct FreeTls {
        void operator()(SSL* tls) const;
    };

    os::Fd fd_;
    std::unique_ptr<SSL, FreeTls> tls_;
    std::shared_ptr<Ticket> ticket_;             // The target's, until this connection has renewed it.
    std::shared_ptr<std::size_t> next_address_;  // The target's.
    std::size_t own_address_ = 0;
    Buffer plain_;
    Buffer wire_;
    std::string failure_;
    bool was_refused_ = false;
};

}  // namespace tandem::client
