# A primary with a stuck disk was left in for up to 15 s

**Found by** the simulator, on seed 30048250. It also shows with the default timeouts and bounds.

**How it showed.** A shard had three members, since a fourth was down. Its primary's disk stuck, and the fourth returned within half a second. Acknowledgements waited 9 s, until 15 s had passed since another box had been set aside.

**Cause.** For that long a box that takes a copy [is excused](../busy-or-dead.md) its stall, if every shard that it holds has a spare. A split had given this box copies to take, and by the map the fourth member was its spare.
But a box whose disk is stuck saves no map. Its term went on with three members and could not commit, and the two backups still heard their primary, so they promised nothing to another.

**Fix.** A taker is not excused in that way while it leads a term whose own line-up has fewer than three other boxes that serve. The seed's longest wait is now 0.6 s. No frame changes.

**Cost.** Such a box is taken down after half a second, like any other on which a commit depends, and its copies go to another.

**Tests.** `StuckPrimary.*`, which waited 7 s without the fix, and the seed in `Simulator.KeepsEveryPromiseOnTheSeedsThatOnceFailed`.

**What failed.** The first version only asked whether that line-up had more than three members. With two spares, one can return just as another dies, and the second story still waited 7 s.
