// A Spill's file on a real disk. It has no name, so that nothing of it is left when its process ends.
#pragma once

#include <filesystem>

#include "base/spill.hpp"

namespace tandem::os {

// The file is made when it is first written to, since most processes never spill.
std::shared_ptr<SpillFile> spill_file_in(std::filesystem::path folder);

}  // namespace tandem::os
