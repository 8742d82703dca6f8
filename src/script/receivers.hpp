// Which waiting handler gets a message for `ctx.receive`. It is found without the engine, so that a message which none
// waits for costs its plain handler little.
#pragma once

#include <optional>

#include "script/state.hpp"

namespace tandem::script {

// The key of the handler that has waited longest for a message of that name.
std::optional<std::int64_t> find_receiver(const Store& flows, std::string_view message);

}  // namespace tandem::script
