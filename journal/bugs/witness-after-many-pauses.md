# A client that had seen more was let in once a shard had paused 32 times

**In protocol 11,** [branches](../branches.md) replace the pauses, and catch clocks that went back. What no system can tell is in [the promises](../../docs/promises.md#when-every-disk-goes-back).

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** Every disk went back, and then 32 take-overs or blackouts came before a client returned. It was not turned away, and read the earlier state.
- **Cause.** A shard kept only its latest 32 pauses, and the pause around the lost entries is the proof of the loss.
- **Fix.** From protocol 10 on it also keeps the 96 longest of the earlier ones. That pause covers all the lost time and the work of putting disks back, so take-overs do not push it out. Keeping all would let a flapping shard's state grow without bound.
- **Still open: only some shards went back.** A mark is one time for all shards. A client that read shard A while B was stopped has the same mark, and meets the same pauses, as one that read B before B went back.
  A verdict of loss whenever any shard has a pause around the mark was built. It turned sound clients away in all eight seeds of `WitnessesOfFaults`.
- **Still open: [the clocks went back too](witness-of-clocks-that-went-back.md), and have passed the mark again** before the client returns. The new history then gives out the same marks. Both cases need a term and an index for each shard, but released clients keep one number.
- **Still open: a new client.** The disks are those of a blackout.
- **Still open: a plain id after disks come from images.** Making the ids jump at every founding was built, and no simulated recovery or blackout failed for it. But every blackout then ends the rule that an id is the record's number,
  and gives each consumer's reader `reset`, though nothing was lost. The two starts have the same bytes, so no box can do that for one alone.
- **Test.** `ClientsAsWitnesses.ShowALossThatLiesFortyBlackoutsBack` and `AreJudgedByTheLatestPausesAndTheLongest`. `ClientsAsWitnesses.*` show what is open.
