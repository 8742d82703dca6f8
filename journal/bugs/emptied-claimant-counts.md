# An emptied disk counted as sound once it had claimed

**Found by** a model testing replication and storage.

**How it showed.** Three of a shard's disks were lost in a blackout, and the fourth was behind. The shard rightly stopped. After one more restart it went on by itself, without acknowledged inputs.

**Cause.** A claimant wrote the entries of each promise to its own journal, even if the claim then failed. An emptied disk is known by holding nothing, so the next claim counted only two bad disks.

**Fix.** A claimant whose own disk counts as bad takes no entries from promises. It can still win by splicing a log from all the disks, which writes nothing until the quorum is sound.

**Test.** `Blackout.AnEmptiedDiskStillCountsAsLostAfterItHasClaimed`.
