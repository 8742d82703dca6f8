# A drain was forgotten if the box stalled

**Found by** a model testing the operator's tools. After a pause of 1.5 s the box was up again, and got its shards back.

**Cause.** Being down replaced being draining in the map.

**Fix.** From protocol 8 the map lists interrupted drains. Such a box returns as draining, unless it has restarted or fewer than three others are up.

**Test.** `DrainingBox.GoesOnDrainingAfterAStall`.
