# `recover` missed a living majority if the map had only just changed

- **Found by** `OperatorsEtcd.ShowsARecoveryThatTheMajorityLives`, which failed once on a crowded machine.
- **How it showed.** Two boxes that were cut off from the others, but not from the operator's etcd, accepted a recovery that named the three as gone. Both halves then ran.
- **Cause.** The coordinator took a new revision for [a knock](recovery-beside-a-living-majority.md) only if the version was as in its last reading. A swap and then a knock within that half second looked like the swap alone, and there was only one knock.
- **Fix.** The box knocks again before each look for an answer, for a second and a half.
- **Not chosen.** Answering every new revision would have etcd keep each map twice.
- **Cost.** At most fifteen small writes for each recovery that names a majority.
- **Test.** `Knocks.AreAnsweredThoughTheMapHasOnlyJustChanged`. It failed three runs of three without the fix, and passed 30 of 30 with it.
