# One large event on narrow links began a storm of take-overs

**Found by** a model testing links.

**How it showed.** Each of six boxes could send 300 Mbit/s, and one event emitted 50 MB. Its shard was still stopped after 31 s, with 65 to 102 take-overs, and sound boxes were taken down.

**Cause.** Each follower was sent 4 MiB at once. Heartbeats and pings waited behind that, so the primary was missed. The next one logged the transcript from its start, so no term made progress.

**Fix.** A log link is given only what it delivers within a heartbeat (`replication/link_pace.hpp`). That amount doubles while the link runs dry, and each shard may always have 64 KiB unanswered.
A new primary goes on from the logged pieces if they are the start of its own transcript. Neither needs a new protocol.

| Option | Verdict |
|---|---|
| More patience | Not tried: it slows every real take-over |
| Shrink the window when echoes or acknowledgements are late | Not tried: a busy lane or a slow disk delays those too, and would then get a small window on top |
| **Ask the kernel what the link still holds** | Chosen. Each link keeps a time's worth, so those that share a narrow place need no common budget |

**Cost.** One system call for a link every 2 ms, only during a burst. A burst on a fast link takes some turns to reach the full window.

**What is left.** Four copies of 50 MB need 5.3 s on that link, and the shard's other processes wait behind them. In three runs on a crowded machine they waited 6.3 to 7.8 s, with 2 to 8 take-overs.
Large answers and messages are not paced. In the simulator, 4 MB of inputs on links of 4 Mbit/s had not all been answered after a minute, which was not traced.

**Test.** `NarrowLinks.CarryABurstInTheLogWithNoTakeOver` and `LoggedTranscripts.ASuccessorGoesOnFromPiecesOnlyIfAllAreTheStartOfItsOwn`. `KnownBugNarrowLinks.*` shows what is left.
