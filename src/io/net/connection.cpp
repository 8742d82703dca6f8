#include "io/net/connection.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/check.hpp"

namespace tandem::net {
namespace {

std::string take_tls_error() {
    const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    return std::string("TLS: ") + (reason == nullptr ? "closed" : reason);
}

}  // namespace

const BIO_METHOD* Connection::memory_transport() {
    static const BIO_METHOD* const method = [] {
        BIO_METHOD* const fresh = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "connection");
        TANDEM_CHECK(fresh != nullptr);
        BIO_meth_set_write_ex(fresh, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* written) {
            static_cast<Connection*>(BIO_get_data(bio))->unsent_.append({bytes, size});
            *written = size;
            return 1;
        });
        BIO_meth_set_read_ex(fresh, [](BIO* bio, char* into, std::size_t room, std::size_t* count) {
            ByteView& source = static_cast<Connection*>(BIO_get_data(bio))->undecrypted_;
            *count = source.copy(into, room);
            source.remove_prefix(*count);
            BIO_set_retry_read(bio);
            return *count == 0 ? 0 : 1;
        });
        BIO_meth_set_ctrl(fresh, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
        return fresh;
    }();
    return method;
}

Connection::Connection(os::Fd socket, SSL_CTX* context, Side side)
    : socket_(std::move(socket)), tls_(SSL_new(context), SSL_free) {
    BIO* const transport = BIO_new(memory_transport());
    TANDEM_CHECK(tls_ != nullptr && transport != nullptr);
    BIO_set_data(transport, this);
    BIO_set_init(transport, 1);
    SSL_set_bio(tls_.get(), transport, transport);
    if (side == Side::dialling) {
        SSL_connect(tls_.get());
    } else {
        SSL_set_accept_state(tls_.get());
    }
}

Connection::~Connection() = default;

bool Connection::secured() const {
    return SSL_is_init_finished(tls_.get()) == 1;
}

bool Connection::peer_is(BoxId box) const {
    std::array<char, 8> number{};
    X509_NAME* const subject = X509_get_subject_name(SSL_get0_peer_certificate(tls_.get()));
    X509_NAME_get_text_by_NID(subject, NID_serialNumber, number.data(), number.size());
    return number.data() == std::to_string(box);
}

void Connection::enqueue(ByteView packet) {
    // A record costs more than copying what fits in one, so the header shares the first.
    thread_local Buffer first_record;
    const ByteView head = packet.substr(0, SSL3_RT_MAX_PLAIN_LENGTH - sizeof(PacketHeader));
    first_record.clear();
    put_packet_header(first_record, packet);
    first_record.append(head);
    unsent_.reserve(packet.size() + packet.size() / 256);  // Growing record by record would touch four times as much.
    encrypt(first_record.view());
    if (head.size() < packet.size()) encrypt(packet.substr(head.size()));
}

void Connection::encrypt(ByteView bytes) {
    records_ += bytes.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
    if (records_ >= records_per_key && SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) records_ = 0;
    if (SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0) return;
    ERR_clear_error();
    ::shutdown(fd(), SHUT_RDWR);
}

void Connection::transmit() {
    if (unsent_.empty()) return;
    const ssize_t sent = ::send(fd(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent > 0) shrinker_.consume(unsent_, static_cast<std::size_t>(sent));
}

bool Connection::receive(std::span<char> scratch) {
    const ssize_t count = ::recv(fd(), scratch.data(), scratch.size(), MSG_DONTWAIT);
    if (count < 0 && errno == EAGAIN) return true;
    if (count <= 0) {
        failure_ = count == 0 ? "closed by the peer" : std::generic_category().message(errno);
        return false;
    }
    undecrypted_ = {scratch.data(), static_cast<std::size_t>(count)};
    return decrypt();
}

bool Connection::decrypt() {
    Buffer& plain = packets_.input();
    std::size_t room = undecrypted_.size();
    plain.reserve(room);
    do {
        room = std::min<std::size_t>(std::max<std::size_t>(room, SSL_pending(tls_.get())), SSL3_RT_MAX_PLAIN_LENGTH);
        const int count = SSL_read(tls_.get(), plain.reserve(room), static_cast<int>(room));
        if (count <= 0) {
            // Not SSL_get_error, which would blame this link for an error that other code left on the thread.
            if (SSL_want_read(tls_.get())) return true;
            failure_ = take_tls_error();
            return false;
        }
        plain.grow(static_cast<std::size_t>(count));
    } while (!undecrypted_.empty() || SSL_has_pending(tls_.get()) == 1);
    return true;
}

}  // namespace tandem::net
