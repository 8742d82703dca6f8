#include "io/config/first_token.hpp"

#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>

namespace tandem {

std::string hash_of_token(std::string_view secret) {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(),
           reinterpret_cast<unsigned char*>(digest.data()));
    return boost::algorithm::hex_lower(digest);
}

FirstToken first_token_of(const BoxConfig& config) {
    const std::string& given = config.admin_token;
    if (!given.starts_with(hashed_token_mark)) return {hash_of_token(given), given};
    return {given.substr(hashed_token_mark.size()), given + config.sealing_key};
}

}  // namespace tandem
