#include "gateway/key_copies.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "base/check.hpp"
#include "gateway/access.hpp"

namespace tandem::gateway {
namespace {

// The copies are their sender's public key, and then each reader's with the masked key.
constexpr std::size_t key_bytes = KeyHolder::key_bytes;
constexpr std::size_t copy_bytes = 2 * key_bytes;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

Key load_key(decltype(&EVP_PKEY_new_raw_public_key) load, std::string_view bytes) {
    return {load(EVP_PKEY_X25519, nullptr, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()),
            EVP_PKEY_free};
}

Key private_key_of(std::string_view secret) {
    return load_key(EVP_PKEY_new_raw_private_key, raw_signature(secret, "key copies"));
}

// Masks or unmasks. A public key that is not one gets a copy of zeros.
std::string masked(std::string_view key, std::string_view own_secret, std::string_view other,
                   std::string_view context) {
    const Key own = private_key_of(own_secret);
    const Key peer = load_key(EVP_PKEY_new_raw_public_key, other);
    const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> exchange(EVP_PKEY_CTX_new(own.get(), nullptr),
                                                                               EVP_PKEY_CTX_free);
    std::string shared(key_bytes, '\0');
    std::string result(key_bytes, '\0');
    std::size_t size = key_bytes;
    if (peer && EVP_PKEY_derive_init(exchange.get()) == 1 &&
        EVP_PKEY_derive_set_peer(exchange.get(), peer.get()) == 1 &&
        EVP_PKEY_derive(exchange.get(), reinterpret_cast<unsigned char*>(shared.data()), &size) == 1) {
        std::ranges::transform(key, raw_signature(shared, context), result.begin(), std::bit_xor<char>());
    }
    return result;
}

}  // namespace

std::string public_key_of(std::string_view secret) {
    std::string bytes(key_bytes, '\0');
    std::size_t size = key_bytes;
    const int result = EVP_PKEY_get_raw_public_key(private_key_of(secret).get(),
                                                   reinterpret_cast<unsigned char*>(bytes.data()), &size);
    TANDEM_CHECK(result == 1);
    return bytes;
}

std::string copy_key(std::string_view key, const PublicKeys& readers, std::string_view context) {
    std::string copies = public_key_of(key);
    for (const std::string& reader : readers) copies += reader + masked(key, key, reader, context);
    return copies;
}

PublicKeys readers_of(std::string_view copies) {
    PublicKeys readers;
    for (std::size_t at = key_bytes; at + copy_bytes <= copies.size(); at += copy_bytes)
        readers.emplace(copies.substr(at, key_bytes));
    return readers;
}

std::optional<std::string> open_key_copy(std::string_view copies, std::string_view secret, std::string_view context) {
    const std::string reader = public_key_of(secret);
    for (std::size_t at = key_bytes; at + copy_bytes <= copies.size(); at += copy_bytes) {
        if (copies.substr(at, key_bytes) == reader)
            return masked(copies.substr(at + key_bytes, key_bytes), secret, copies.substr(0, key_bytes), context);
    }
    return std::nullopt;
}

}  // namespace tandem::gateway
