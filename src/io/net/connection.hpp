// Packets over TLS over one non-blocking socket. OpenSSL never touches the socket, so each `transmit` and `receive`
// is exactly one system call, however many records it moves. After the handshake, `records.hpp` takes over from it.
#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>
#include <string>

#include "base/ids.hpp"
#include "base/os/fd.hpp"
#include "io/net/packet.hpp"
#include "io/net/records.hpp"

namespace tandem::net {

class Connection {
public:
    enum class Side { dialling, answering };

    // A context needs this before any connection uses it, and is then fit for nothing else.
    static void hand_over_secrets(SSL_CTX* context);

    Connection(os::Fd socket, SSL_CTX* context, Side side);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection();

    [[nodiscard]] int fd() const { return socket_.get(); }
    [[nodiscard]] bool secured() const { return writer_.has_value(); }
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
    struct Handshake;

    static const BIO_METHOD* memory_transport();
    // Takes what it needs from the front of `stream`. Both are false on a failure.
    bool shake_hands(ByteView& stream);
    bool take_over_records();

    os::Fd socket_;
    Buffer unsent_;
    Shrinker shrinker_;
    std::unique_ptr<Handshake> handshake_;  // Null once it has ended, and the next three are set.
    std::string peer_number_;
    std::optional<RecordWriter> writer_;
    std::optional<RecordReader> reader_;
    PacketReader packets_;
    std::string failure_;
};

}  // namespace tandem::net
