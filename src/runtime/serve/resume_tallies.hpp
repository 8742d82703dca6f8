// What a shard keeps of a resume, a cancellation or a kill of all processes that has a key
// (protocol/resume_requests.hpp). It lies among the idempotency keys, so it expires with them, and both halves of a
// split have it.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_resume_key(Turn& turn, Subscriber client, const request::KeyResumeAll& key, WallTime fenced_at);
void finish_tally(Turn& turn, Subscriber client, ProducerId once);
// For one process that the command has acted on for the first time. It does nothing if the command has no key.
void tally_resume(Turn& turn, ProducerId once, const schema::Problem& refusal);
// For a restore that meets a key twice. False if it is no tally, and otherwise `loaded` now has the counts of both.
bool merge_tallies(Key& loaded, const Key& known);
// For an erasure, since a refusal can quote a state.
void forget_tallied_refusals(ShardState& shard);

}  // namespace tandem::runtime
