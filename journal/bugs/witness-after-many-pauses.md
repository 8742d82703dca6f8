# A client that had seen more was let in once a shard had paused 32 times

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** Every disk went back, and then 32 take-overs or blackouts came before a client returned. It was not turned away, and read the earlier state.
- **Cause.** A shard kept only its latest 32 pauses, and the pause around the lost entries is the proof of the loss.
- **Fix.** From protocol 10 on it also keeps the 96 longest of the earlier ones. That pause covers all the lost time and the work of putting disks back, so take-overs do not push it out. Keeping all would let a flapping shard's state grow without bound.
- **Still open: the clocks went back too, or only some shards did.** A mark is one time for all shards, so any shard that has an entry on both sides of it with no pause vouches for it.
  To tell, a mark needs a term and an index for each shard. That is another header, of a size that grows with the cluster, and was not built. A new client can never tell: the disks are those of a blackout.
- **Test.** `ClientsAsWitnesses.ShowALossThatLiesFortyBlackoutsBack` and `AreJudgedByTheLatestPausesAndTheLongest`. `KnownBugWitnesses.*` show what is open.
