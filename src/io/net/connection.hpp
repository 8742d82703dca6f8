// Packets over TLS over one non-blocking socket. OpenSSL never touches the socket, so each `transmit` and `receive`
// is exactly one system call, however many records it moves.
#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>
#include <string>

#include "base/ids.hpp"
#include "base/os/fd.hpp"
#include "io/net/packet.hpp"

namespace tandem::net {

class Connection {
public:
    enum class Side { dialling, answering };
    // TLS 1.3 allows an AES-GCM key 24 million records, and OpenSSL does not count them.
    static constexpr std::size_t records_per_key = std::size_t{1} << 16U;

    Connection(os::Fd socket, SSL_CTX* context, Side side);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection();

    [[nodiscard]] int fd() const { return socket_.get(); }
    [[nodiscard]] bool secured() const;
    // Once secured: whether the peer's certificate was made for that box.
    [[nodiscard]] bool peer_is(BoxId box) const;

    // Once secured. The packet leaves with the next `transmit`.
    void enqueue(ByteView packet);
    // A failure is left for `receive` to find: the socket then polls as readable.
    void transmit();
    [[nodiscard]] std::size_t unsent() const { return unsent_.size(); }

    // Also drives the handshake. False once the connection is of no more use; `failure` then says why.
    bool receive(std::span<char> scratch);
    [[nodiscard]] const std::string& failure() const { return failure_; }
    PacketReader& packets() { return packets_; }

    void shrink_buffers() {
        shrinker_.shrink(unsent_);
        packets_.shrink();
    }

private:
    static const BIO_METHOD* memory_transport();
    void encrypt(ByteView bytes);
    bool decrypt();

    os::Fd socket_;
    std::unique_ptr<SSL, void (*)(SSL*)> tls_;
    std::size_t records_ = 0;  // Sent with the present key.
    Buffer unsent_;
    Shrinker shrinker_;
    ByteView undecrypted_;  // Only during `receive`.
    PacketReader packets_;
    std::string failure_;
};

}  // namespace tandem::net
