// Notices that a box's host name has moved to another address of its machine, as after a new lease from DHCP. A host
// binds its ports and calls from one address for its whole life, so it must then start again.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/config/box_config.hpp"

namespace tandem {

class AddressWatch {
public:
    // Gives a name's addresses in the resolver's order, so the first is the one that a host binds. None if it fails.
    using Resolve = std::function<std::vector<std::string>(const std::string& name)>;
    static std::vector<std::string> ask_system(const std::string& name);

    // Just after the host has bound its ports.
    explicit AddressWatch(const BoxConfig& config, Resolve resolve = ask_system);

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
