# A broadcast missed the processes that were told to exit after it

**Found by** a model testing mail, with no fault. One receiver answered a broadcast, and another sender then told all receivers to exit. 980 of 1,000 never got it.

**Cause.** A shard hands a broadcast out over half a second, and judged life at each receiver's turn. Only a letter of the same sender brought that turn forward.
For the same reason a life that began after the broadcast had arrived could get it.

**Fix.** From protocol 10 on, a process gets its pending broadcasts, oldest first, before any letter, input, timer, service's answer, kill, erasure or later broadcast.
Before a letter within a group that happens inside the present run. The other plan was to serve the whole group first. That needs an index of groups, and one event would
then run a handler for every member.

**Cost.** While broadcasts are pending, each event under their prefixes costs a search for each. A small broadcast that passes a large one takes that along to its own receivers.

**Test.** The suite `PendingBroadcast`.
