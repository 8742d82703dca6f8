#include "io/net/tls.hpp"

#include <fmt/core.h>
#include <openssl/err.h>

#include <stdexcept>

#include "base/check.hpp"
#include "io/net/connection.hpp"

namespace tandem::net {

namespace asio = boost::asio;

asio::ssl::context link_tls_context(const Keys& keys) {
    asio::ssl::context context(asio::ssl::context::tlsv13);
    try {
        context.add_certificate_authority(asio::buffer(keys.ca));
        context.use_certificate(asio::buffer(keys.certificate), asio::ssl::context::pem);
        context.use_private_key(asio::buffer(keys.private_key), asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
        throw std::runtime_error(fmt::format("the keys in the box's configuration cannot be used: {}", error.what()));
    }
    context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);

    SSL_CTX* const handle = context.native_handle();
    TANDEM_CHECK(SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256") == 1);
    // X25519 is a tenth of the work of the usual first choice. An OpenSSL that is kept to FIPS lacks it.
    if (SSL_CTX_set1_groups_list(handle, "X25519:P-256") != 1) {
        ERR_clear_error();
        TANDEM_CHECK(SSL_CTX_set1_groups_list(handle, "P-256") == 1);
    }
    SSL_CTX_set_num_tickets(handle, 0);
    Connection::hand_over_secrets(handle);
    // Waiting calls keep no record buffers. The peer has the CA already, and parsing it again slows each handshake.
    SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
    // A box with a stepped clock must still reach the others.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_NO_CHECK_TIME);
    return context;
}

}  // namespace tandem::net
