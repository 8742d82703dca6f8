// The admin token that a box's configuration names. A file that has a `sealing_key` may give its hash in its place, so
// that a box's disk reveals no token.
#pragma once

#include "io/config/box_config.hpp"

namespace tandem {

inline constexpr std::string_view hashed_token_mark = "sha256:";

struct FirstToken {
    std::string hash;
    std::string signing_secret;  // For sessions. It cannot be derived from the hash, which the map may hold.
};

// SHA-256, in hex.
std::string hash_of_token(std::string_view secret);
FirstToken first_token_of(const BoxConfig& config);

}  // namespace tandem
