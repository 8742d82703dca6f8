# A blackout during the repair of a large shard did not end

**Found by** a model testing the core.

**How it showed.** Two boxes died, and the rest lost power while a joiner was copying a shard of 400 or 640 MB and had its last entry. All five returned with their disks, and the shard was still stopped 45 to 90 s later, in three runs of three on a busy machine.

**Cause.** The claimant had to splice a log from all disks. Each source copied its whole shard twice on the lane's thread before it sent a byte. The claimant gave up after a second of silence and began again, and the source was taken out for a stuck lane.

**Fix.** A source cuts each chunk from the snapshot and the entries where they lie. The bytes on the link are the same. The claimant still copies the chosen snapshot once, but by then it has won. In the one run since, on a very busy machine, the shard of 640 MB resumed after 72 s, and boxes were still taken out for stuck lanes meanwhile.

**Test.** `Blackout.ABoxSendsItsDiskToAClaimantWithoutFirstCopyingIt`.
