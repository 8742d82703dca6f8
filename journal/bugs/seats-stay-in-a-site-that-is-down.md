# Open: a cut between two sites left etcd's leader in the one that was down

**Found by** the gate, at 8bcbda2b. `faults.three_sites` had passed at 1986d944.

**How it showed.** Zone 2 had returned 1.5 s before it was cut off from zone 0, so seats were still moving. Zone 0 was taken down. Zone 1 said that it was healthy, but for 120 s neither b2 in zone 2 nor b0's zone did.
No answer was wrong, and the longest wait was 1.2 s.

**Cause.** Not proved. etcd's leader was b0, in zone 0. It invited b5 and b8 of zone 2, which it could not reach, removed each after 0.8 s, and then removed b2.
The seats stayed on b0, b1, b3, b4 and b7, and b0 still led though it was down. It is not known whether 0.6.0 does the same.

**Fix.** None yet. Begin with why the steward leaves the lead and two seats on boxes that are down, and replay that order in `SeatWorld`.

**Test.** None yet shows it every time.
