# `recover` threw away half of a sound shard that was splitting

**Found by** a model testing the operator's tools.

**How it showed.** Three boxes of a split's child were destroyed while its seed crossed. The parent had lost one disk, and still held that half. After `recover`, 29 of 60 processes were gone.

**Cause.** Any child whose history was forked became an orphan, which starts empty and ignores seeds.

**Fix.** A child that is not yet whole stays awaited. Its parent logs `event::Reseed` and sends the whole seed again. If the child had confirmed the seed, the parent no longer has it, and sends one without processes. Protocol 8.

**Test.** `Recovering.KeepsTheHalfThatASoundParentStillHolds`, and `Recovering.AChildServesWheneverInItsSplitItIsDestroyed` for the moments after the confirmation.

**Wrong guess.** Leaving the child awaited is not enough. It has lost parts that it confirmed, and the parent's channel would not send those again.
