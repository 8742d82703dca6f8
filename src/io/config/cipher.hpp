// AES-256-GCM. What it encrypts becomes a nonce, the ciphertext and a tag.
#pragma once

#include <optional>
#include <string>

#include "base/buffer.hpp"

namespace tandem::cipher {

inline constexpr std::size_t key_bytes = 32;
inline constexpr std::size_t nonce_bytes = 12;
inline constexpr std::size_t tag_bytes = 16;
inline constexpr std::size_t added_bytes = nonce_bytes + tag_bytes;

std::string random_nonce();

// One key must never get the same nonce for two texts.
std::string encrypt(ByteView key, ByteView nonce, ByteView text);
// Empty if the key is another, or if any byte has changed.
std::optional<std::string> decrypt(ByteView key, ByteView encrypted);

}  // namespace tandem::cipher
