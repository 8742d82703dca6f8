// Which asks are calls to outside services, and which of those a handler may make.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// Whether the part before the slash is a service of the running module.
bool names_service(const ShardState& shard, std::string_view to);

[[nodiscard]] schema::Problem check_call(Protocol protocol, const ProcessType& asker, std::string_view to,
                                         ByteView request);

}  // namespace tandem::runtime
