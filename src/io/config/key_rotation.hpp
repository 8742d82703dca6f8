// Replaces the authority and every box's keys in a cluster's folder, in three steps. Boxes one step apart trust each
// other, so they can be restarted one by one. The files alone say which step is next, so an interrupted one is redone.
#pragma once

#include "io/config/founding.hpp"

namespace tandem {

enum class RotationStep : std::uint8_t {
    trust_new = 1,  // All trust the old authority and a new one.
    use_new = 2,    // Each box has a new key, which the new authority signed.
    drop_old = 3,   // The old authority is no longer trusted.
};

// Rewrites the folder's files for the next step, and returns it. Every box must be running the present ones.
RotationStep rotate_keys(const ClusterFolder& folder);

// The one that signed the keys which the folder's boxes now have.
Authority signing_authority(const ClusterFolder& folder);

}  // namespace tandem
