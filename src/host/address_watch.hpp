// Notices that a box's host name has moved to another address of its machine, as after a new lease from DHCP. A host
// binds its ports and calls from one address for its whole life, so it must then start again.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/config/kept_addresses.hpp"

namespace tandem {

class AddressWatch {
public:
    // Just after the host has bound its ports.
    explicit AddressWatch(const BoxConfig& config, Resolve resolve = ask_name_server);

    // Call it regularly while the box is out of touch. It never waits for a name server, and so tells what an earlier
    // call has found: the new address, if there is one.
    [[nodiscard]] std::optional<std::string> look();

private:
    struct Lookup;

    Resolve resolve_;
    std::string name_;  // Empty if the box listens on a fixed address.
    std::string bound_;
    std::shared_ptr<Lookup> lookup_;
};

}  // namespace tandem
