# A box was taken down for a stall that had ended

**Found by** one failure whose logs were lost. Four stories of stalls then passed on 150 to 400 seeds each.

**Cause.** A box reports a slow sync for half a second after its end, so that slow syncs in a row add up. A coordinator excuses a stall that most disks share, but only if it was awake to learn of it.
When all disks stall, and then recover 50 ms apart, there is a moment at which only the last two still tell of it. Coordinators that woke about then took those two down.
It is the same symptom, but nothing shows that the lost failure came about in this way.

**Fix.** After its own pause, a coordinator counts a disk's stall in full only once it has seen that stall grow. Otherwise it counts the time for which it has watched.

**Test.** `CommonStall.CondemnsNoDiskAtCoordinatorsThatSleptThroughIt`. Without the fix it failed when they woke 350 to 600 ms after the first disk had recovered.

**Wrong guess.** Pausing only the first coordinator provoked nothing in 20 tries. Pausing three boxes did.

**Not chosen.** Counting every stall only from the coordinator's waking is simpler, but one that pauses every second might then never find a stuck disk.

## The blackout test that never turned healthy

This other failure, of `FiveBoxes.ABlackoutWaitsForEveryBox...` under sanitizers, is still unexplained. The guess was that slow boxes had been taken down, so that the empty and the old disk held a shard's only complete copies.

| Attempt | Failures |
|---|---|
| The same story in the simulator, while boxes pause at random for up to 1.5 s (`CommonStall.ABlackoutWith...`) | 0 of 400 |
| The real test in the plain build, with its hosts paused at random for up to 1.2 s, on 32 cores at a load of about 200 | 0 of 62 |
| Real boxes with 0 to 2 spares, started in random order with an empty and an old disk, and then paused for up to 3 s at a time, at a load of about 60 | 0 of 394 |

In the last series half were healthy 0.9 s after the pauses. Two took 28 and 30 s. Two more were stopped after 14 s and traced:
a box had been taken down as unreachable during the pauses, and sat out its probation while the rest were healthy. The real test waits 60 s for every box, so two such probations in a row would fail it. That is a guess. No founding failed.
