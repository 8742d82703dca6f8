#include "io/net/connection.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <system_error>

#include "base/check.hpp"

namespace tandem::net {
namespace {

std::string take_tls_error() {
    const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    return std::string("TLS: ") + (reason == nullptr ? "closed" : reason);
}

// A line of OpenSSL's key log is a label, the client's random bytes and a secret, the last two in hexadecimal.
void take_secret(std::string_view line, std::string_view label, std::optional<TrafficSecret>& secret) {
    const std::string_view digits = line.substr(line.rfind(' ') + 1);
    if (!line.starts_with(label) || digits.size() != 2 * sizeof(TrafficSecret)) return;
    const char* at = digits.data();
    for (unsigned char& byte : secret.emplace()) at = std::from_chars(at, at + 2, byte, 16).ptr;
}

}  // namespace

struct Connection::Handshake {
    ~Handshake() {  // NOLINT(*-special-member-functions): it cannot be copied.
        for (auto* secret : {&of_dialler, &of_answerer}) {
            if (*secret) OPENSSL_cleanse((*secret)->data(), sizeof(TrafficSecret));
        }
    }

    std::unique_ptr<SSL, void (*)(SSL*)> tls;
    ByteView unread;  // Only during `receive`.
    std::optional<TrafficSecret> of_dialler;
    std::optional<TrafficSecret> of_answerer;
};

void Connection::hand_over_secrets(SSL_CTX* context) {
    SSL_CTX_set_keylog_callback(context, [](const SSL* tls, const char* line) {
        Handshake& handshake = *static_cast<Connection*>(BIO_get_data(SSL_get_rbio(tls)))->handshake_;
        take_secret(line, "CLIENT_TRAFFIC_SECRET_0 ", handshake.of_dialler);
        take_secret(line, "SERVER_TRAFFIC_SECRET_0 ", handshake.of_answerer);
    });
}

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
            ByteView& source = static_cast<Connection*>(BIO_get_data(bio))->handshake_->unread;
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
    : socket_(std::move(socket)), handshake_(new Handshake{.tls = {SSL_new(context), SSL_free}}) {
    SSL* const tls = handshake_->tls.get();
    BIO* const transport = BIO_new(memory_transport());
    TANDEM_CHECK(tls != nullptr && transport != nullptr);
    BIO_set_data(transport, this);
    BIO_set_init(transport, 1);
    SSL_set_bio(tls, transport, transport);
    SSL_set_read_ahead(tls, 0);  // What follows the handshake must be left for the reader.
    if (side == Side::dialling) {
        SSL_connect(tls);
    } else {
        SSL_set_accept_state(tls);
    }
}

Connection::~Connection() = default;

bool Connection::peer_is(BoxId box) const {
    return peer_number_ == std::to_string(box);
}

void Connection::enqueue(ByteView packet) {
    TANDEM_CHECK(writer_.has_value());
    thread_local Buffer header;
    header.clear();
    put_packet_header(header, packet);
    writer_->write(header.view(), packet, unsent_);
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
    ByteView stream(scratch.data(), static_cast<std::size_t>(count));
    if (handshake_ && !shake_hands(stream)) return false;
    if (!reader_ || !writer_) return true;
    if (!reader_->read(stream, packets_.input())) {
        failure_ = reader_->failure();
        return false;
    }
    if (reader_->take_request_for_update()) writer_->update_key(unsent_);
    return true;
}

bool Connection::shake_hands(ByteView& stream) {
    SSL* const tls = handshake_->tls.get();
    handshake_->unread = stream;
    const bool has_ended = SSL_do_handshake(tls) == 1;
    stream = std::exchange(handshake_->unread, {});
    if (has_ended) return take_over_records();
    // Not SSL_get_error, which would blame this link for an error that other code left on the thread.
    if (SSL_want_read(tls)) return true;
    failure_ = take_tls_error();
    return false;
}

// OpenSSL has used neither secret yet, since it sends no ticket. It ends here, and so can never use one.
bool Connection::take_over_records() {
    const auto& [tls, unread, of_dialler, of_answerer] = *handshake_;
    X509* const certificate = SSL_get0_peer_certificate(tls.get());
    if (!of_dialler || !of_answerer || certificate == nullptr || SSL_get_num_tickets(tls.get()) != 0 ||
        SSL_CIPHER_get_id(SSL_get_current_cipher(tls.get())) != TLS1_3_CK_AES_128_GCM_SHA256) {
        failure_ = "TLS: the handshake was not that of a link";
        return false;
    }
    std::array<char, 8> number{};
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_serialNumber, number.data(), number.size());
    peer_number_ = number.data();
    const bool has_answered = SSL_is_server(tls.get()) == 1;
    writer_.emplace(has_answered ? *of_answerer : *of_dialler);
    reader_.emplace(has_answered ? *of_dialler : *of_answerer);
    handshake_.reset();
    return true;
}

}  // namespace tandem::net
