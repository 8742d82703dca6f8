# One box with a bad network stopped the cluster for as long as its fault lasted

**Found by** a model testing the core under load.

**How it showed.** Of five boxes, b0 lost its link to b4, and b4 was taken down. Then b3 died, and b0 began to lose large packets. No input was acknowledged for as long as that lasted.

**Cause.** A box that is down as unreachable returns only once it reaches every serving box, the sick one included. With three boxes left, the sick one was never taken down. Each waited for the other.

**Fix.** A box on trial names the boxes that it misses, in its report's `accused`. When a culprit cannot be spared, or fewer than three sound boxes serve, the coordinator looks for one or two boxes
whose leaving ends the trouble and lets enough others in (`liveness/exchange.cpp`). They change places in one map.

**Test.** `ABoxThatIsOutForALinkTakesThePlaceOfItsOtherEnd` and `TwoBoxesThatLoseTheirLinksInAnyOrderStopNothing`. The second showed waits of up to 19 s before.

The first version let in any box that missed only the culprit just then. Two lossy boxes of four then changed places up to twelve times in 30 s, so a box must now have been unready for 2 s.
It also looked only at stalls. A sick box that was taken down as silent was needed at once, and came back twice a second.
