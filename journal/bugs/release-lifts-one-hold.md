# `tandem release` said that a cluster was running, and inputs got 503

**Found by** a model testing the operator's tools.

**How it showed.** A restored cluster was still held when a majority of its boxes was named to `tandem recover`.

**Cause.** The cluster then had two holds, and the command lifted only the recovery's.

**Fix.** In a cluster that has ever been restored, it goes on to the shards' hold. The recovery's comes first, so that a shard which is down does not keep the others still.

**Test.** None yet. The finder's script passes. A test on seven real boxes was left out, since in four of five runs some shards still had a hole after the recovery, which was not traced.
