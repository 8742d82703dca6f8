# The repeat of an erased input stayed on disk if its box died

Since 0.7.0 [no such repeat is logged](../guarded-erasures.md), and the purges that this page describes are gone.

- **Found by** the model that [had such repeats purged](late-repeat-after-erasure.md), from its own code.
- **How it showed.** A client repeated an erased input until its gateway paused between purges, and that box was then killed. The text stayed in the other boxes' journals.
- **Cause.** The shard said only once, to the gateway of the repeat, that a purge was due. The gateway kept that in memory.
- **Fix.** The shard's state has the position of the latest such entry. The shard names it in its answer to every probe, which some gateway sends every 5 s, and that gateway asks for a purge unless the map has one that reaches so far.
  A gateway's own retries went.
- **Wrong at first.** Any input under an erased number counted, even a denied one. A model testing this fix had a narrow token order a purge that way, which ended the shard's past for `tandem inputs`. Now neither a denied input counts nor one that is known to differ (`Owners.ADeniedOrDifferentInputOrdersNoPurge`).
- **Wrong guess.** The shard seemed to need a new request that tells it of the map's erasures, so that it could forget the debt. It need never forget one position.
- **Cost.** About 10 bytes in the shard's state, and in the answer to each of its probes.
- **Tests.** `LateRepeats.AreToldToEveryProbeSinceTheirGatewayMayHaveDied`.

## Left open by 0.6.1: the primary dies before it commits the repeat

- **How it shows.** In the simulator, a primary that is cut off writes the repeat to its disk, dies and returns. No purge is ever ordered.
- **Cause.** No surviving copy runs that entry. It stays on the disks that got it, like any input that is not taken, unless the client sends it again, as one without an answer does.
- **Tried, and taken out.** A shard that has had any erasure took the start of each term for such an entry. The test below then passed, but a plain failover with no repeat ordered a purge too.
  One erasure would so make every later change of primary cost a whole snapshot on each copy, and end the shard's past for replays, just after the fault that an operator wants to look into.
- **Not tried.** A box that cuts entries off its log could send the names and numbers of their inputs to the new primary to be judged. That takes a new frame, and a copy that is dropped unread would escape it.
- **Test.** `RepeatOfErasedInput.*`.
