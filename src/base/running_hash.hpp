// Gives `hash64` of all its pieces together, for bytes that are never in one place.
#pragma once

#include "base/hash.hpp"

namespace tandem {

class RunningHash {
public:
    RunningHash() { XXH3_64bits_reset(&state_); }

    void add(std::string_view piece) { XXH3_64bits_update(&state_, piece.data(), piece.size()); }
    [[nodiscard]] std::uint64_t value() const { return XXH3_64bits_digest(&state_); }

private:
    XXH3_state_t state_{};
};

}  // namespace tandem
