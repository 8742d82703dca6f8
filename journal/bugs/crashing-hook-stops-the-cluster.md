# Checking a module whose hook crashed stopped the whole cluster

**Found by** a model testing deploys. `deploy --check` restarted nodes about 4,800 times in 15 s, other processes waited 20 s, and the command never
named the hook.

**Cause.** The crash lost the answer, so the gateway sent the check again. That was a new step, which no `Park` covered, and every shard did so at
once.

**Fix.** A shard remembers its latest check, and answers a repeat from that. The gateway checks the shards in waves that double, and stops at the
first refusal. A hook also gets time by the size of its state, where it had the half minute of the largest.

**Test.** `ChangedState.ACheckThatIsSentAgainIsNotRunAgain`.

Running the check on the primary alone was considered, but a crash on one copy is taken for a copy that differs.
