// What a lane knows that helps a client to choose its box. Its gateway passes it on.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tandem {

struct Outlook {
    bool is_robbed = false;     // Others take so many of the box's cores that its clients would do better elsewhere.
    bool has_room = false;      // For another box's clients.
    std::vector<BoxId> missed;  // They are down or silent.
    friend bool operator==(const Outlook&, const Outlook&) = default;
};

}  // namespace tandem
