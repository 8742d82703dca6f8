// A service's headers are secrets, and the map lies on every disk and in etcd. So from protocol 10 on it holds them
// sealed, with a key that only the boxes' configurations have.
//
// A cluster from before 0.6.1 has no `sealing_key`. Its boxes seal with their admin tokens, which may differ and may
// change. So they list public keys in the map, and whoever can open the headers adds a copy of its key for each.
#pragma once

#include <optional>

#include "cluster/coordinator/changes.hpp"
#include "io/config/box_config.hpp"

namespace tandem::gateway {

// For a place whose headers are open. The same arguments always give the same bytes.
ServicePlace with_sealed_headers(ServicePlace place, const BoxConfig& config, const Map& map);
// Empty if this box has no key to some line, or if that was sealed for another name or URL.
std::optional<ServicePlace> with_open_headers(const ServicePlace& place, const BoxConfig& config);

// What this box should ask for next, so that no header is in the clear and every box can open them all.
std::optional<change::Any> next_sealing_step(const Map& map, const BoxConfig& config);

inline constexpr const char* headers_have_other_key =
    "this box has no key to the service's headers: give every box the same sealing_key, and set the service again";

}  // namespace tandem::gateway
