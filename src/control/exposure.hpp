// Which secrets in a removed box's files are still good. Nothing can tell that box from a thief who has its files, so
// the status raises an alert until those are replaced, or the operator says that the files are destroyed.
#pragma once

#include "cluster/coordinator/changes.hpp"
#include "io/config/box_config.hpp"

namespace tandem {

using BoxAlert = std::pair<BoxId, std::string>;

// Empty unless the secrets of some removed box are yet to be listed. `config` is that of a box which stays.
std::optional<change::NoteExposure> next_exposure_to_note(const Map& map, const BoxConfig& config);
std::vector<BoxAlert> exposure_alerts(const Map& map, const BoxConfig& config);

}  // namespace tandem
