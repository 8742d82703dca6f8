# A recovered child delivered none of its own messages

**Found by** a model testing recoveries. Every disk of a shard that came from a split was lost, and `recover` started it empty. Messages between its processes
never arrived and every backup failed, while the status was healthy.

**Cause.** The orphan's edition goes from 0 to its own id, which counted as a split. It sent itself a seed of edition 0, which its primary never took. That blocked
its channel to itself, and the open bequest refused every cut.

**Fix.** From protocol 10 on, a shard has split only if its edition names a later shard. That alone would free no shard that is stuck already. So a primary also takes
a seed from its own shard, even while it is set back. The shard ignores it, and the usual confirmation ends the bequest. 0.6.0 replays that alike.

**Test.** `Recovering.AChildThatStartsEmptyDeliversItsOwnMessagesAndCanBeCut`, under protocols 9 and 10.
