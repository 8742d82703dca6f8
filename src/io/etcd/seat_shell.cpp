#include "io/etcd/seat_shell.hpp"

#include <fmt/core.h>

namespace tandem::etcd {

std::string url_of(const BoxAddress& box, PortOffset offset) {
    const int port = box.port + offset;
    if (box.address.find(':') != std::string::npos) return fmt::format("https://[{}]:{}", box.address, port);
    return fmt::format("https://{}:{}", box.address, port);
}

}  // namespace tandem::etcd
