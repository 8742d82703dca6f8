#include "io/etcd/seat_shell.hpp"

#include <fmt/core.h>

namespace tandem::etcd {

std::string peer_socket(BoxId box) {
    return fmt::format("box{}:0", box);
}

std::string peer_url(BoxId box) {
    return "unix://" + peer_socket(box);
}

}  // namespace tandem::etcd
