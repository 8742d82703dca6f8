# `recover` missed a living majority after a change of the map, or beside a slow etcd

- **Found by** a test that failed once on a crowded machine, and then by a model testing the first fix.
- **How it showed.** Two boxes that were cut off from the others, but not from the operator's etcd, accepted a recovery that named the three as gone. Both halves then ran.
- **First cause.** The coordinator took a new revision for [a knock](recovery-beside-a-living-majority.md) only if the version was as in its last reading. A swap and then a knock within that half second looked like the swap alone, and there was only one knock.
- **Second cause.** The recovery went ahead after two seconds by the clock, even if no knock had been written. A pause of 1.8 s in etcd was enough, and so was half a second for each request.
- **Fix.** The box knocks again before each look for an answer. The recovery waits for two seconds of silence, in which a knock counts only if etcd served it, and for at most 0.4 s. At first a 503 counted too, which a further model found.
- **Not chosen.** Answering every new revision would have etcd keep each map twice.
- **Cost.** About twenty small writes for each recovery that names a majority. With a slow etcd such a recovery waits for ten requests.
- **What it broke, and is open.** Behind a proxy that held 35% of requests for 1.3 s, none of 29 needed recoveries went through, where the first try had before. The search lasts longer, and one moment in which etcd counts as away ends it. A failed try changes nothing, so the fix is kept: two clusters are worse.
- **Tests.** `Knocks.ThatEtcdFailsToServeShowNoSilence`, `Knocks.AreAnsweredThoughTheMapHasOnlyJustChanged` and `PartedBoxes.TakeNoPauseOfThatEtcd...`. Without its fix the first failed three runs of three, and the second five of five. `KnownBugUnsteadyEtcd.*` shows what is open.
