#include "io/config/cipher.hpp"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>
#include <span>

#include "base/check.hpp"

namespace tandem::cipher {
namespace {

enum class Direction : int { decrypt, encrypt };

const unsigned char* unsigned_bytes(const char* bytes) {
    return reinterpret_cast<const unsigned char*>(bytes);
}

// Changes `text` in place. False if the tag does not fit.
bool run(Direction direction, ByteView key, ByteView nonce, std::span<char> text, char* tag) {
    TANDEM_CHECK(key.size() == key_bytes && nonce.size() == nonce_bytes);
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owned(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* const state = owned.get();
    int size = 0;
    bool is_sound = EVP_CipherInit_ex(state, EVP_aes_256_gcm(), nullptr, unsigned_bytes(key.data()),
                                      unsigned_bytes(nonce.data()), static_cast<int>(direction)) == 1;
    constexpr std::size_t step = std::size_t{1} << 30U;  // OpenSSL counts in ints.
    for (std::size_t at = 0; is_sound && at < text.size(); at += step) {
        auto* const part = reinterpret_cast<unsigned char*>(&text[at]);
        is_sound = EVP_CipherUpdate(state, part, &size, part, static_cast<int>(std::min(step, text.size() - at))) == 1;
    }
    const auto pass_tag = [&](int how) { return EVP_CIPHER_CTX_ctrl(state, how, tag_bytes, tag) == 1; };
    return is_sound && (direction == Direction::encrypt || pass_tag(EVP_CTRL_AEAD_SET_TAG)) &&
           EVP_CipherFinal_ex(state, reinterpret_cast<unsigned char*>(tag), &size) == 1 &&
           (direction == Direction::decrypt || pass_tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace

std::string random_nonce() {
    std::string nonce(nonce_bytes, '\0');
    const bool is_drawn = RAND_bytes(reinterpret_cast<unsigned char*>(nonce.data()), nonce_bytes) == 1;
    TANDEM_CHECK(is_drawn);
    return nonce;
}

std::string encrypt(ByteView key, ByteView nonce, ByteView text) {
    std::string whole;
    whole.reserve(text.size() + added_bytes);
    whole.append(nonce).append(text).append(tag_bytes, '\0');
    const std::span<char> inner = std::span(whole).subspan(nonce_bytes, text.size());
    const bool is_done = run(Direction::encrypt, key, nonce, inner, &whole[whole.size() - tag_bytes]);
    TANDEM_CHECK(is_done);
    return whole;
}

std::optional<std::string> decrypt(ByteView key, ByteView encrypted) {
    if (encrypted.size() < added_bytes) return std::nullopt;
    std::string text(encrypted.substr(nonce_bytes, encrypted.size() - added_bytes));
    std::string tag(encrypted.substr(encrypted.size() - tag_bytes));
    if (!run(Direction::decrypt, key, encrypted.substr(0, nonce_bytes), text, tag.data())) return std::nullopt;
    return text;
}

}  // namespace tandem::cipher
