// The gateways of 0.5.1 logged no caller, and a parked process may have kept such inputs ever since. A handler that
// asks who sent one must not be told "nobody", so the operator has to say.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

inline constexpr const char* caller_is_missing =
    "an input in its mail is from before Tandem 0.6.0, so the token that sent it is not known, and the module reads "
    "callers. Resume this process with --caller NAME, or \"caller\" over HTTP";

bool would_read_missing_caller(const ShardState& shard, const Process& process, bool skips_first);
void name_missing_callers(Turn& turn, const request::NameCaller& named);

}  // namespace tandem::runtime
