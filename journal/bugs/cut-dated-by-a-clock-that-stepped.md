# `restore --at` loaded what happened after that time

**Found by** a model testing backups.

**How it showed.** All clocks were a minute fast, and were put right while a backup followed. A restore to 3 s before an input's `ctx.now()` had that input.

**Cause.** The gateway dated a cut by its machine's clock, which stepped back, while the shards' clock ran on. It did so after the seal, which made a slow cut look newer too.

**Fix.** The cut has the latest time of any committed entry that the gateway has heard of when the last shard has cut. The frame `Committed` already carried that, so no protocol is needed.

The first idea was to read each shard's `Clock` item. But the time names the cut's objects, so it is needed before the streams are read, and that item lies behind tables of any size.

**Test.** `CutTaker.DatesACutByItsShardsAndNotByItsSeal`.
