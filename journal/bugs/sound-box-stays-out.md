# One box with a bad network stopped the cluster for as long as its fault lasted

**Found by** a model testing the core under load.

**How it showed.** Of five boxes, b0 lost its link to b4, and b4 was taken down. Then b3 died, and b0 began to lose large packets. No input was acknowledged for as long as that lasted.

**Cause.** A box that is down as unreachable returns only once it reaches every serving box, the sick one included. With three boxes left, the sick one was never taken down. Each waited for the other.

**Fix.** A box on trial names the boxes that it misses, in its report's `accused`. When a culprit cannot be spared, or fewer than three sound boxes serve, the coordinator looks for one or two boxes
whose leaving ends the trouble and lets enough others in (`liveness/exchange.cpp`). They change places in one map.

**Test.** `ABoxThatIsOutForALinkTakesThePlaceOfItsOtherEnd` and `TwoBoxesThatLoseTheirLinksInAnyOrderStopNothing`. The second showed waits of up to 19 s before.

The first version let in any box that missed only the culprit just then. Two lossy boxes of four then changed places up to twelve times in 30 s, so a box must now have been unready for 2 s.
It also looked only at stalls. A sick box that was taken down as silent was needed at once, and came back twice a second.

## Three cut links

One run of the second test later waited 5.09 s (`--gtest_random_seed=1`, with one spare). It showed when longer request ids changed the course of every simulated run.

**Cause.** b1 was down for its link to b0, and b4 for its link to b2. Then b0 lost its link to b3. b4 was let in for a stuck shard, so there seemed to be a box to spare, and no exchange was sought.
The link to b1 showed as no stall, so b0 and b3 looked equally guilty, and b3 was taken down. That left both other cut links in use. Boxes went down and came back once a second until the exchange came.

**Fix.** Of two ends that look equally guilty, the one with more cut links to boxes that are down is blamed. Alone, that showed a second fault: the box that the culprit had kept out became ready,
so it no longer counted for an exchange, and served 2 s of probation while shards stood still. It now counts for as long as the other end of its cut link is down.

| The longest wait of each of 840 runs (seeds 1 to 140, one spare) | Median | Over 2 s | Over 3 s | Worst |
|---|---|---|---|---|
| Before | 1.16 s | 23 | 7 | 5.09 s |
| The choice of the end alone | 1.16 s | 27 | 11 | 4.38 s |
| Both | 1.16 s | 22 | 1 | 3.45 s |

**What failed.** Keeping out, from a stuck shard, a box that would spoil a foreseen exchange changed no long wait. The coordinator was b0, which got no report from b1 and so foresaw none.
