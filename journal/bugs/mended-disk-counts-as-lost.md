# A disk that was lost earlier counted as bad in a blackout

**Found by** two models, one testing the core and one testing blackouts.

A claim after a blackout stops its shard if three disks of a line-up are bad. In both bugs one of the three had been lost before, while the cluster ran, and lacked nothing that mattered. Every shard was `lost` until `tandem recover`, though the status had said that two boxes could fail.

## A witness that was away

**How it showed.** One box was down while others got empty disks and were repaired. After a blackout it told each of them the age of its former disk, and they took that for a new loss.

**Cause.** That a loss had been dealt with was remembered for one run. The disk skipped only to the age that its first witness had seen, and went on believing that it had told the absent one nothing.

**Fix.** In the write that records the loss, the age jumps by 2^36, and counts as told to every box (`AgesTold::write_off_through`). Whatever any witness saw of the former disk is then no news. It also ends the false alert that such a witness raised.

## A box that had just returned

**How it showed.** A box returned with an empty, slow disk, and the map took it back. The power failed before it had journaled an entry of each shard, and two other disks were lost.

**Cause.** There were two, and the finder had read only the first. The claimant counted any empty disk that had once held the shard. And the disk's own record of its loss lasted until it had an entry of a later epoch.
Neither asked whether the line-up had begun before the loss. If it began afterwards, the disk has all that it ever acknowledged there.

**Fix.** The record already was a date: the start of the epoch in which the box came back. A voter now counts its loss only against line-ups that began before that (`LostEntries`). It also dates a disk that it finds empty or cut short by itself, without a witness. From protocol 12 on the claimant takes the voter's word, and has no rule of its own for empty disks.

For about one sync after a box returns, its disk has no record yet. It then looks exactly like one that took part in a commit and was emptied afterwards, so the claim must count it. `can_lose` now does so too, until the box has a complete copy of some shard. Before the upgrade it counts the box until each of its copies is complete, since a box or a claim of 0.7.0 heeds no date. The first version forgot that, and a model testing it lost a shard amid a roll.

| Not chosen | Why |
|---|---|
| Withhold `healthy` while a returned member catches up | Every restart would end in a second unhealthy spell, for a risk that only a bad disk has |
| Admit a box only once its witnesses have answered | It adds a step to every restart, and a box with no shard has no witnesses |
| Let witnesses forget a box that the map has dropped | One that is away does not forget, and the disk would then never have jumped |

**Why this is safe.** The count of bad disks only decides whether a shard stops beyond the promise. The Spin model notices no bad disk at all, and keeps every commit with any two, so it needed no change. Beyond the promise, a dated disk that later commits and goes back again is found as any old disk is, by its witnesses.

**Cost.** Heartbeats of a box whose disk was once lost are up to eight bytes longer. `can_lose` is one lower for a moment after each restart. At first it also counted new boxes, and so was too low just after a cluster's first start.

**Where it ends.** A disk that is cut short, and not old, dates each shard's loss only as it reads that shard. `can_lose` is too high between its first complete copy and its last read. It is also too high for one sync after a drained box returns with a wiped disk, since the map cannot tell that from a new box.

**Tests.** `tests/simulation/mended_disks_test.cpp`, and `HighWaterTest.ALossThatIsOnRecordIsNoNewsFromAWitnessThatWasAway`.
