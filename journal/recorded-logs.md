# Marking what affects a replay

**Problem.** A box of the previous release must get the same from a log as this program does, and nothing in `src/runtime` says which lines decide that. The only test was a mixed cluster,
which needs a build of that release, runs on fresh chance each time, and never reaches anything that expires.

| Option (the first three only reasoned) | Verdict |
|---|---|
| Record the simulator's logs | They have every fault, but their module is compiled with today's SDK, so a change there would look like a change in the runtime |
| Check only the digests that a log holds | They miss answers, and state that no handler touches |
| Keep every output whole | It is easier to read, but many times larger |
| **Logs of the released program, with its modules, and short hashes of what they yield** | Chosen: about 270 KB, and 3 s |

`record_logs.py` took two clusters of 0.5.1 through inputs, repeats, streams, consumers, a table, splits, a death, a deploy, a backup, an outage, parking, back pressure and a restore. That gave 2,187 entries in seven shards.
A short run cannot reach expiry, and an erasure purges its own log. So `extract_logs` goes on as each primary: it repeats every request at once, and again after waits of a minute, 15 minutes and 25 hours, and then erases most players.
The digests are those of the released program. The transcripts came from its runtime's code, as it stood when protocol 9 was opened.

**What it catches.** Twelve changes were planted in `execution.cpp`, one at a time, and eleven failed the test.

| Shown first by | Planted change |
|---|---|
| A digest | Replaying by protocol 7 |
| A send or an answer | No new era; no query of a hold; no handing over after a split; no stamp of a cut |
| A snapshot | Keys never expire; replies expire by the old rule; an ended output stays; an outage, a divergence or a restore's hold is ignored |
| **Nothing** | Claims on deferred replies never expire |

So digests alone would have been far from enough.

**What it lacks.** No log has an orphan's split, or the requests `Renew`, `ReleaseReplies`, `FindReply`, `NextTable` and `AdoptTable`. The rules of 0.4.0 and 0.5.0 are left to `tests/formats` and `tests/runtime`.
The lines for snapshots hash their bytes. A new form of state must either still write the old one for this test, or drop those lines and lose the third row above.

## The logs of 0.6.0

They were recorded before protocol 10 changed anything. The script gained what that protocol was going to touch: named and unnamed calls to a service, of which one is refused and one stays open, numbers with `after` and a position,
a consumer that is full, a part, and a keyed skip of all. That gave 2,579 entries in seven shards.

The recorder had never met a log of protocol 9, and failed twice. A snapshot that is ordered during a split comes some entries later, so its bin must be kept. And the child of a split in place has no seed in its log, so its parent's log must run first.

Two tests went with protocol 8, which no box of this version can run: that a fourth member executes until the upgrade, and that a module which reads its caller waits for it.
