# A token with the same `--messages` used up another's numbers

**Closed in protocol 11** by [owners](../owners.md). The rest is about protocol 10.

- **Found by** a model testing tokens, and left by [the first cure](repeats-after-a-lesser-token.md).
- **How it showed.** One token had sent inputs 1 to 3, and its twin sent 4 to 9 under that producer. Once the shard had taken 4,200 other inputs, the first token's own 4 was answered `duplicate`, and dropped.
- **Cause.** No digest of number 4 was left, and two bridges that take turns do repeat each other's inputs.
- **Fix.** The displaced sender's next number is the one with which the twin took over. So the `Tenure` keeps that input's digest until the displaced token has another taken. It keeps four, so twins that alternate push none out.
- **Cost.** About 15 stored bytes for each change of token, up to four for a producer in each process.
- **What no fix can reach.** A token may foresee the other's next input, or its first, and send its own for later numbers. In one history the other then sends those same inputs, as a successor does, and must be told that they were applied.
  In another, one of them differs, and must be refused. To tell these apart for any of n inputs takes some bits for each, for good. Both ways out [were built, and failed](different-input-under-old-number.md).
  A sender with `after` is protected only if the twin took over with its very number, since true successors skip different records. Tokens without `--messages` are not told apart.
- **Tests.** `Owners.NumbersThatATwinHasUsedSincePassForNoRepeats` and `Owners.TwinsThatTakeTurns*`, and `KnownBugOwners.*` for what is left.
