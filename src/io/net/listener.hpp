// Opens all of a box's links, in both directions, on a thread of its own, and hands each to the `Links` that uses it.
// Only a holder of a certificate from the cluster's CA gets a connection, and only after both ends have agreed on the
// format, the cluster and who they are.
#pragma once

#include <cstdint>
#include <memory>

#include "io/config/box_config.hpp"

namespace tandem::net {

// Each has connections of its own, so none queues behind another.
enum class Service : std::uint8_t { control, log, bulk, transfer, etcd };

class Switchboard;

class Listener {
public:
    // Listens on this box's address and link port, and knows the addresses in `config`.
    // Throws if the port is taken or the keys cannot be used.
    explicit Listener(const BoxConfig& config);
    Listener(const Listener&) = delete;
    Listener& operator=(const Listener&) = delete;
    // Destroy every `Links` first.
    ~Listener();

    // From any thread; serves every `Links`. `address.port` is the box's first port, as in the configuration.
    // A box with no known address can still call in, and be answered.
    void set_address(BoxId box, const BoxAddress& address);
    // From any thread. Drops that box's packets for every service but `control`, through which it learns why.
    void shut_out(BoxId box, bool out);

private:
    friend class Links;
    std::unique_ptr<Switchboard> switchboard_;
};

}  // namespace tandem::net
