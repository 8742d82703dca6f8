# Among fewer than five boxes a change was confirmed from two disks

**Found by** the model that wrote the rule, which listed it as an exception.

**How it showed.** With one of three disks stuck, a revocation was confirmed after 3 s. A blackout that lost the other two would have undone it.

**Cause.** The exception exists so that a box can be added in place of a stuck one, and it was given to every change.

**Fix.** Only adding a box, removing one and `recover` keep it. Any other change is made, and answered "unknown" until a third disk has it. No input is acknowledged in that state either.

**Test.** `ConfirmedChange.AmongThreeBoxesWithAStuckDiskIsOnBothOthersButOnlyUnknown`, which replaces a test that expected the confirmation.

Those three changes cannot wait for a third disk, since they are how the cluster gets one. The new box's own disk is the third as soon as it starts.
