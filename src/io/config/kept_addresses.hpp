// What boxes' host names last resolved to, in a file for each name, so that they can start while the name server is
// away.
#pragma once

#include <functional>

#include "io/config/box_config.hpp"

namespace tandem {

std::vector<std::string> recall_addresses(const std::filesystem::path& folder, const std::string& name);
// Does nothing if the disk refuses.
void keep_addresses(const std::filesystem::path& folder, const std::string& name,
                    const std::vector<std::string>& addresses);

// Gives a name's addresses in the resolver's order, so the first is the one that a host binds. None if it fails.
using Resolve = std::function<std::vector<std::string>(const std::string& name)>;
std::vector<std::string> ask_name_server(const std::string& name);
bool is_of_this_machine(const std::string& address);

// Sets `kept_addresses`, and returns once the box's own name leads to this machine, which for a new machine can take a
// name server some time. If the name has no address, the one that was kept will do, and becomes `listen`.
void await_own_address(BoxConfig& config, const std::filesystem::path& data,
                       const std::function<void(std::string_view)>& explain_wait,
                       const Resolve& resolve = ask_name_server);

}  // namespace tandem
