// Whether a name or a client's input is valid on this shard.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Why no process of this shard can have that name, whatever the module.
[[nodiscard]] schema::Problem check_name(const Turn& turn, std::string_view name);

// Why the running module cannot take the input. One that needs converting is left in `turn.workspace.converted`.
[[nodiscard]] schema::Problem check_input(Turn& turn, const request::Input& input);

}  // namespace tandem::runtime
