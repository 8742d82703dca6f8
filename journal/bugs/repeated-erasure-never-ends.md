# A repeated `tandem erase` never succeeded

**Found by** the fault scenario `erasing` on a busy machine: twice before 0.5.0, and again as it was added to the gate.

**How it showed.** Four erasures took 13 to 20 s each. The fifth was tried for 120 s on a healthy cluster, while `erased_through` kept rising.

**Cause.** Each purge wrote every past segment again, and read every past snapshot. Each box had 800 to 1,200 of those by the end. Once a pass outlasted the command's 30 s, each repeat ordered another whole pass, over more files.
On that disk a segment cost 11 ms, of which 7 went on freeing the old file's blocks and only 1.4 on the sync.

**Fix.** A lane remembers which shards each cleansed file still holds, and a later purge skips the files that have none of its own. So a repeat costs only the files that were retired since.
This is kept in memory, so the first purge after a restart reads everything.

| One run each, on 32 cores | Load | The five erasures |
|---|---|---|
| Before | About 80 | 19, 20, 13 and 19 s, and over 120 |
| After | 100 to 220 | 21, 12, 12, 23 and 42 s, the last with one repeat |
| After | 120 to 180 | 5, 12, 12, 40 and **83 s** |
| After | 100 to 160 | 6, 16, 21, 40 and 54 s |

So the command now ends, but a first pass still grows with the past. The scenario allows 120 s. If it nears that on a quiet machine, try writing in place.

**Test.** `PastAndPurge.ASecondPurgeWritesOnlyTheFilesThatMayHoldItsShard`, and the scenario.

**Wrong guess.** The syncs seemed to be the cost, until they were timed.

**Not tried.** Writing a segment over in place would save the 7 ms, but a crash or a replay could then meet it half written.
