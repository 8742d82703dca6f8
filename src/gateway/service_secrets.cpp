#include "gateway/service_secrets.hpp"

#include <openssl/evp.h>

#include <memory>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "gateway/access.hpp"

namespace tandem::gateway {
namespace {

// A sealed line is its mark, a nonce, the line in AES-256-GCM, and that cipher's tag.
constexpr std::size_t nonce_bytes = 12;
constexpr std::size_t tag_bytes = 16;
constexpr std::size_t line_starts = ServicePlace::sealed_mark.size() + nonce_bytes;
static_assert(line_starts + tag_bytes == ServicePlace::bytes_of_seal);

// Each service and URL has a key of its own, so whoever can edit the map cannot have a secret sent elsewhere.
std::string key_for(const ServicePlace& place, const BoxConfig& config, std::string_view purpose) {
    const std::string& secret = config.sealing_key.empty() ? config.admin_token : config.sealing_key;
    return raw_signature(secret, std::string(purpose) + wire::encode(place.name) + wire::encode(place.url));
}

// Seals or opens a line in place, between its nonce and its tag. False if the tag does not fit.
bool run_cipher(const std::string& key, std::string& whole, bool seals) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free);
    auto* const line = reinterpret_cast<unsigned char*>(whole.data()) + line_starts;
    int size = static_cast<int>(whole.size() - ServicePlace::bytes_of_seal);
    unsigned char* const tag = line + size;
    return EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr,
                             reinterpret_cast<const unsigned char*>(key.data()), line - nonce_bytes,
                             seals ? 1 : 0) == 1 &&
           EVP_CipherUpdate(cipher.get(), line, &size, line, size) == 1 &&
           (seals || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag) == 1) &&
           EVP_CipherFinal_ex(cipher.get(), tag, &size) == 1 &&
           (!seals || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) == 1);
}

}  // namespace

ServicePlace with_sealed_headers(ServicePlace place, const BoxConfig& config) {
    for (std::string& line : place.headers) {
        if (ServicePlace::is_sealed(line)) continue;
        const std::string nonce = raw_signature(key_for(place, config, "nonce"), line).substr(0, nonce_bytes);
        line.insert(0, nonce).insert(0, ServicePlace::sealed_mark).append(tag_bytes, '\0');
        const bool is_sealed = run_cipher(key_for(place, config, "seal"), line, /*seals=*/true);
        TANDEM_CHECK(is_sealed);
    }
    return place;
}

std::optional<ServicePlace> with_open_headers(ServicePlace place, const BoxConfig& config) {
    for (std::string& line : place.headers) {
        if (!ServicePlace::is_sealed(line)) continue;
        if (!run_cipher(key_for(place, config, "seal"), line, /*seals=*/false)) return std::nullopt;
        line = line.substr(line_starts, line.size() - ServicePlace::bytes_of_seal);
    }
    return place;
}

}  // namespace tandem::gateway
