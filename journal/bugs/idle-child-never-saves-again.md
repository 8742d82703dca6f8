# A split never ended after a member's first snapshot of the child was damaged

**Found by** the simulator, on seed 15005309.

**Showed as** a cluster that stayed at six shards of the seven that were asked for. Every process was served.

**Cause.** A split ends when each member has saved the child. One had, but then found that file damaged, and loaded the child from its parent's log again.
It still counted the snapshot as written, so it asked for no other, and the idle child had no other reason for one.

**Fix.** A child that is loaded from before its last snapshot asks for a new one.

**Test.** `NewPrimary.OfAChildSavesAgainIfItsOnlySnapshotHasGone`. The seed passed with the fix, but three versions of a story did not show the bug.
