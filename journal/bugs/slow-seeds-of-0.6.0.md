# Open: five seeds of 0.6.0 waited 6 to 11 s

**Found by** the simulator, among 131,491 seeds.

| Seed | What its trace on 0.6.0 shows | Now |
|---|---|---|
| 7243676, 7256331 | Only two copies were complete, and the third took 5 and 11 s, so acknowledgements waited | Pass |
| 7215614, 7235902 | The cluster took 8 to 27 s to turn healthy after each fault. That was not traced | Pass |
| 7283206 | See below | 6.7 to 8.4 s |

The four, and 902842, are now among the seeds of `Simulator.KeepsEveryPromiseOnTheSeedsThatOnceFailed`. Whether a fix or a change of timing made them pass is not known, and none is a story yet.

**7283206.** Its windows have 750 bytes, and with one member down the log carries 25 to 40 kB a second, which is about what the load offers. Once an input has waited 2 s, the clients move to other boxes and send all again.
The shard then gets up to 1,800 requests a second in place of 40. The gateways that the clients left go on repeating theirs, and each repeat that is admitted takes room in the log.

**Fix.** None was built. A primary would have to answer a repeat without logging it.

**Test.** `KnownBugFullWindows.*`.
