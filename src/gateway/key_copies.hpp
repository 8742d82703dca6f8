// Copies of one key of 32 bytes, each of which only the holder of some secret can open. They are made with X25519.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace tandem::gateway {

using PublicKeys = std::set<std::string>;

std::string public_key_of(std::string_view secret);

// The same arguments always give the same bytes.
std::string copy_key(std::string_view key, const PublicKeys& readers, std::string_view context);
PublicKeys readers_of(std::string_view copies);
// Empty if no copy is for that secret. Under another context it gives another key.
std::optional<std::string> open_key_copy(std::string_view copies, std::string_view secret, std::string_view context);

}  // namespace tandem::gateway
