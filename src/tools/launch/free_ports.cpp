#include "tools/launch/free_ports.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "base/os/error.hpp"

namespace tandem {
namespace {

constexpr std::size_t lowest_port = 20000;
constexpr std::size_t first_ephemeral_port = 32768;
constexpr std::size_t ports_per_claim = 32;
constexpr int most_tries = 200;

// Not open if the address is taken.
template <typename Address>
os::Fd bind_to(int family, const Address& address) {
    os::Fd socket(os::checked(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot create a socket"));
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) socket.reset();
    return socket;
}

os::Fd bind_port(std::size_t port) {
    return bind_to(AF_INET, sockaddr_in{AF_INET, htons(static_cast<std::uint16_t>(port)), {htonl(INADDR_LOOPBACK)}});
}

// A claim on a block is a Unix socket in the abstract namespace, which the kernel frees when its holder ends.
os::Fd claim_block(std::size_t first) {
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(address.sun_path + 1, "tandem-ports-{}", first);
    return bind_to(AF_UNIX, address);
}

// Empty if any of the ports is claimed or in use.
std::vector<os::Fd> claim(std::size_t first, std::size_t count) {
    std::vector<os::Fd> claims;
    for (std::size_t port = first; port < first + count; ++port) {
        if (port % ports_per_claim == 0 && !claims.emplace_back(claim_block(port))) return {};
        if (!bind_port(port)) return {};
    }
    return claims;
}

}  // namespace

FreePorts::FreePorts(std::size_t count) {
    std::random_device entropy;
    for (int tries = 0; tries < most_tries && lowest_port + count <= first_ephemeral_port; ++tries) {
        const std::size_t port = std::uniform_int_distribution(lowest_port, first_ephemeral_port - count)(entropy);
        first_ = static_cast<std::uint16_t>(port - port % ports_per_claim);
        claims_ = claim(first_, count);
        if (!claims_.empty()) return;
    }
    throw std::runtime_error(fmt::format("found no {} free ports in a row", count));
}

}  // namespace tandem
