// What operators see of a shard's processes. Nothing here changes the shard.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

enum class Detail : std::uint8_t { brief, full };

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail);
answer::Processes list_processes(const Turn& turn, const request::List& list);

}  // namespace tandem::runtime
