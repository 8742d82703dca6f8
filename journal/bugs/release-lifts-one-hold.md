# `tandem release` said that a cluster was running, and inputs got 503

**Found by** a model testing the operator's tools.

**How it showed.** A restored cluster was still held when a majority of its boxes was named to `tandem recover`.

**Cause.** The cluster then had two holds, and the command lifted only the recovery's.

**Fix.** In a cluster that has ever been restored, it goes on to the shards' hold. The recovery's comes first, so that a shard which is down does not keep the others still.

**Test.** `NamedAsGone.OneReleaseEnds...`. Its first form failed in four runs of five, since shards that are left with a hole ask for a second `tandem recover`, as the status said.
