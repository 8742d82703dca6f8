// What a shard keeps of a resume of all processes that has a key (protocol/resume_requests.hpp). It lies among the
// idempotency keys, so it expires with them, and both halves of a split have it.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_resume_key(Turn& turn, Subscriber client, const request::KeyResumeAll& key, WallTime fenced_at);
// For one process that the command has acted on for the first time. It does nothing if the command has no key.
void tally_resume(ShardState& shard, ProducerId once, const schema::Problem& refusal);
// For an erasure, since a refusal can quote a state.
void forget_tallied_refusals(ShardState& shard);

}  // namespace tandem::runtime
