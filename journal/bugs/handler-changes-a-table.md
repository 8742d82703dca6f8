# A handler could change a shared table

**Found by** a model testing deploys, and one testing the runtime. One event wrote to a `mutable` member. Processes of other shards gave the changed
price, and some were parked as not deterministic.

**Cause.** The decoded table lay on the ordinary heap, and all the shards of a node share it.

**Fix.** It is decoded into pages of its own, which are sealed as a module's globals are. A log from before protocol 8 gets an unsealed copy, so that
it replays as it ran.

**Test.** `Isolation.ChangingAnythingButAFieldParksTheProcess`.
