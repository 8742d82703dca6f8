# A shard was handed to its home box every second, and never got there

**Found by** the simulator, on seed 129258.

**How it showed.** The primary resigned in favour of the home box, claimed the shard again itself, and won. That went on for good.

**Cause.** The others gave a named successor four turns to claim. Where a round trip took longer, the last primary's claim had the same round and the higher box.

**Fix.** While the successor is in touch, the others give it 250 ms more.

**Test.** `HandOver.ReachesTheHomeBoxThoughARoundTripIsLongerThanTheTurnsToClaim`.

The first story delayed the home box's links by 60 ms. That showed nothing, since so late a box is never handed the lead.
