// Lets a box that has a host name start while the name server is away.
#pragma once

#include "io/config/box_config.hpp"

namespace tandem {

// Looks up the box's own name, and keeps its address in the data folder. If the look-up fails, `listen` becomes the
// address that was kept last.
void keep_or_recall_own_address(BoxConfig& config, const std::filesystem::path& data);

}  // namespace tandem
