# `can_lose_zone` ignored etcd's seats

**Found by** a model testing the operator's procedures. One zone had three of five seats, and losing it stopped the cluster.

**Cause.** It was computed from the map alone.

**Fix.** It also needs a quorum of filled seats outside each zone.

**Test.** `StatusTest.AZoneWithMostOfTheSeatsCannotBeLost`.
