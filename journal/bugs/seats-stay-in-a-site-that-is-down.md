# A cut between two sites left etcd's leader in the one that was down

**Found by** the gate, at 8bcbda2b. `faults.three_sites` failed in one run of three.

**How it showed.** Zone 2 had returned 1.5 s before it was cut off from zone 0, so seats were still moving. Zone 0 was taken down. Zone 1 said that it was healthy, but for 120 s zone 2 did not.
No answer was wrong, and the longest wait was 1.2 s.

**Cause.** etcd's leader was b0, in zone 0, so zone 2 heard no steward. b0 could not reach zone 2's seats, and replaced them with a third in zone 1.
It gave the lead only to a seat with lesser drawbacks, and judged by the order in which seats are replaced. There a crowded zone is worse than a box that is down but answers.
All three seats that could reach every box were crowded, so b0 kept the lead for as long as the cut lasted. That code is unchanged since 0.6.0.

**Fix.** For the lead, being down counts as worse than being crowded. The new leader reaches zone 2, and spreads the seats again.
The order for replacing seats stays: with three seats in one zone, losing that zone would end the quorum.

**A wrong guess.** The failed invitations of b5 and b8 looked like the fault. They were right, and the usual run escapes only because it has no crowded zone when the cut comes.

**Test.** `Seats.TheLeadLeavesAZoneThatIsDownForACutThoughTheOtherSeatsAreCrowded` fails every time without the fix, with the seats of that run.

**Cost.** None.
