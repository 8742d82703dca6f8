// A service's headers are secrets, and the map lies on every disk and in etcd. So from protocol 10 on it holds them
// sealed, with a key that only the boxes' configurations have.
#pragma once

#include <optional>

#include "cluster/map/service_place.hpp"
#include "io/config/box_config.hpp"

namespace tandem::gateway {

// The same place always gives the same bytes. Lines that are sealed already stay as they are.
ServicePlace with_sealed_headers(ServicePlace place, const BoxConfig& config);
// Empty if some line was sealed with another key, or for another name or URL.
std::optional<ServicePlace> with_open_headers(ServicePlace place, const BoxConfig& config);

inline constexpr const char* headers_have_other_key =
    "this box cannot open the service's headers, since its sealing_key, or else its admin_token, is not the one "
    "that sealed them: give every box the same sealing_key, and set the service again";

}  // namespace tandem::gateway
