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

## Two copies first

That ended the storm, but the shard's other processes still waited 5.6 to 7.8 s, with 2 to 8 take-overs.

**What the links allow.** 300 Mbit/s is 37.5 MB/s. Four copies of 50 MB need 5.3 s, so no pace can keep the promise. A commit needs only two, which take 2.7 s.

**Fix.** Once the links to two followers that keep up have been full for 100 ms, the others get nothing until that ends (`choose_who_gives_way` in `log/replicator.cpp`). The 100 ms are a race, which leaves a follower behind if its own link is the narrow place.
All share the links again as soon as one of the two is missed or has a full window, or commits stall. Every copy keeps what the others are owed, or the primary's death would make acknowledgements wait for a snapshot.

The take-overs were put down to the pace, which took 2 ms of a shaper's free megabyte for the link's rate. It now averages over two heartbeats. In the simulator, giving way alone takes 30 MB on a shared uplink of 20 MB/s from 7.7 s to 4.5.

| Option | Verdict |
|---|---|
| zstd for long transcripts | Reasoned. This text has 16 letters and would halve, but other data would not |
| Followers pass entries on to each other | Reasoned. It would need 1.3 s, and new frames, and a slow follower would hold up those behind it |
| Send only to the backups, and give the spares snapshots | Reasoned. A snapshot holds the same records, and is not paced |
| **Two first, and the rest afterwards** | 3.9 and 4.2 s with no take-over, at a load average of 80 |

**That was too little.** Four later runs on a crowded machine took 5.5 to 8.6 s, and in two of the three whose logs were read the primary was taken down as a `stuck lane`. A profile showed the time in the kernel's clearing of fresh pages:
1.1 s in the node, and 0.3 s in the lane. The lane moved the growing frame several times, and then copied the transcript, all of it in one turn. It now reserves room once, and the transcript stays in the frame (`io/pipe/host_pipe.cpp`).
The node's own copies remain, and so do two in the lane of a backup that follows the transcript. Four runs then took 4.1, 4.5, 5.2 and 5.3 s with no take-over, at load averages of 65 to 90.

**The gate then failed the story on another seed,** with 5.9 s. Nine of 16 seeds took over 5 s, and all had two or three take-overs. In each lull between the client's windows, the followers that had given way began again with their old budgets.
When the burst went on, so did the two others. Four such budgets made a queue of 70 ms, and the primary was missed.

| Change, each on top of the last | Longest of 16 to 24 seeds | Seeds with a take-over |
|---|---|---|
| None | 6.3 s | All |
| A follower that trails gives way with no new race | 6.2 s | All |
| Only a link that was full gets a larger budget, and by half, not double | 5.1 s | 15 of 20 |
| Each sweep looks at a link that was lately full, so an idle one loses its budget | 3.8 s | None |

A wrong guess was that the simulator is to blame, since it counts other links' bytes as undelivered on a shared uplink. Correcting that changed little, and was not kept.
On real boxes and a quiet machine, four runs then took 4.4, 3.5, 4.2 and 4.1 s. The second still had seven take-overs.

**Cost.** During such a burst the entries are on three disks and not five, and each member may keep 128 MiB of the log in place of 16.

**What is left.** A burst of which two copies need over 5 s still holds up its shard. Large answers and messages are not paced.

**Test.** `NarrowLinks.*`, `LoggedTranscripts.AHugeOneIsNotCopiedInOneTurn` and `LoggedTranscripts.ASuccessorGoesOnFromPiecesOnlyIfAllAreTheStartOfItsOwn`. `KnownBugNarrowLinks.*` shows what is left.
