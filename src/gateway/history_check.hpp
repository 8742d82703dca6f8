// Turns away a client that has seen what this box's cluster does not have.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// From the header Tandem-History. Zero if there is none, and empty if it is malformed.
[[nodiscard]] std::optional<HistoryMark> parse_history_mark(std::string_view header);

// Throws a Refusal unless the client's mark stands.
void require_history(Services& services, const Grant& grant, HistoryMark seen);

}  // namespace tandem::gateway
