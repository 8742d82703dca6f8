// What boxes' host names last resolved to, in a file for each name, so that they can start while the name server is
// away.
#pragma once

#include "io/config/box_config.hpp"

namespace tandem {

std::vector<std::string> recall_addresses(const std::filesystem::path& folder, const std::string& name);
// Does nothing if the disk refuses.
void keep_addresses(const std::filesystem::path& folder, const std::string& name,
                    const std::vector<std::string>& addresses);

// Sets `kept_addresses`, and looks up the box's own name. If that fails, `listen` becomes the address that was kept.
void keep_or_recall_own_address(BoxConfig& config, const std::filesystem::path& data);

}  // namespace tandem
