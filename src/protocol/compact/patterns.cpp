#include "protocol/compact/patterns.hpp"

namespace tandem::compact {

void Order::clear() {
    size_ = families;
    for (Family family = 0; family < families; ++family) {
        known_[family] = {.family = family};
        members_[family][0] = latest_[family] = family;
        counts_[family] = 1;
    }
}

}  // namespace tandem::compact
