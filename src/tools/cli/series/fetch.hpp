// Gets a cut back out of its series.
#pragma once

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/series/series.hpp"

namespace tandem::cli {

// Puts the cut together in an unnamed file in the temporary folder, and checks every byte. The result no longer needs
// the store. Throws std::runtime_error if anything is missing or damaged.
Cut fetch_cut(ObjectStore& store, const CutInSeries& wanted);

}  // namespace tandem::cli
