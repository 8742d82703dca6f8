// Takes a client's input exactly once. Only an input that is answered Saved has any effect or uses up its number.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void take_input(Turn& turn, Subscriber client, const request::Input& input);

// Why no process of this shard can have that name, whatever the module.
[[nodiscard]] schema::Problem check_name(const Turn& turn, std::string_view name);

}  // namespace tandem::runtime
