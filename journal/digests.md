# Two bytes an event find a copy that differs

## Problem

A module check cannot see an address used as a value or an uninitialised field. Such a backup looks healthy until the day
that it is promoted and contradicts released output. It must be found in normal running, and the report must name the
process and the event. The log is the only ordered path from a primary to its backups, and a byte for each event costs as
much there as 2% of an entry.

## Options (reasoned)

| Option | Verdict |
|---|---|
| A 64-bit digest for each event | Exact, but a sixth more log |
| One total for each 100 ms | Nearly free, but it names 60 events and no process |
| Compare snapshots | Copies take them at different entries, and minutes apart |
| **One byte for each event, and a 64-bit running total** | Chosen. The total proves a difference; the bytes place it 255 times in 256. Otherwise the report says "or an event shortly before it" |

The byte is of the event's own digest, not of the running total. With the total's, a collision would blame the next event,
which is usually another process, and nothing would show that it had.

The total and the count of events are in the snapshot; the trail of recent events is not. A copy compares whatever part of a
note it remembers, so a reload, a new primary or a dropped note needs no special case.

The trail first held a copy of each event's name, and was walked to propose and again to check: 130 instructions an event.
It now points to the name, which is copied only when its process ends or goes to rest, and a total that matches ends the check.

## The second byte

The table above was too kind to one byte. When it misses the event that differs, the next event that differs is blamed as if it were the first. A process parks only if both backups name it,
so [12 of 1,267 runs](the-gate.md#a-failure-by-chance-in-the-digests) of a test failed. From protocol 9 on, a note ends with a second byte for each event.

| Option | Misses, for each backup | Verdict |
|---|---|---|
| Park on the earlier of the two backups' accusations | 1 in 256 if the backups agree with each other | Reasoned. It is free, but the wrong alert stays |
| A sum and a weighted sum for each 32 events | 1 in 256 if the difference spreads within the group, as when it changes how many events follow | Reasoned. It costs an eighth of a byte. Once later events are out of step, only bits that cover an event and nothing after it can place it |
| The primary logs more bytes when a backup asks | None | Reasoned. It is free in the log, but needs new frames, a longer trail, and a verdict that waits for a second round. It is the way to win the byte back |
| **Two bytes** | 1 in 65,536 | Chosen |

The trail did not grow. The total is one-to-one in each digest, so the primary works the digests out again from consecutive totals, and no copy stores them.

| Three runs in turn, on a busy machine | One byte | Two |
|---|---|---|
| Bytes of entries for each logged event, in the grid at 200,000 a second on five boxes | 21.8, 20.9, 22.1 | 22.1, 23.2, 23.5 |
| Nanoseconds to record, propose and check an event, in a loop of only that | 8.3, 9.1, 9.1 | 10.4, 8.7, 10.0 |
| The same to record it alone, as a backup does | 7.0, 7.7, 7.8 | 7.5, 7.6, 7.9 |

**So the log grows by about 5%,** where the first section guessed 2% for a byte. Entries have become smaller since, and digests do not compress.

The runtime's own test then blamed the wrong event twice in about 150,000 rounds. The cluster test takes 7 s of processor time, so it ran only 300 times, and failed once.
In that run an alert named the culprit and two copies were repaired, but nothing parked. All five boxes had syncs of up to 470 ms just then, on a busy machine.
A primary judges only differences from its own term, so a hand-over at that moment would explain it. The logs do not show whether there was one.

## States

Outputs alone miss a bad value that sits in a state. Saving 16 KiB costs as much as several events, so audits are rationed
by the log itself, and every copy audits at the same event: about once for every eight bytes of state in events, and, at each
note, the process that ran last, within 5 kB a second for each shard. The second rule is for a quiet cluster, where no
process would ever be due. A rarely used process on a busy shard can still go unaudited for long.

The same audit enforces the limit on a state's size. Counting allocations would have been cheaper, but a vector's capacity
differs between a copy that grew it and one that loaded it, so copies would have parked at different events.

## The trap

A park rewrites history: the step that ran, or began to, is replayed as not having run. A note made before that can arrive
after it, and would condemn every copy at once. So a note carried its author's count of parks, and was ignored if that differed. Since 0.5.0 a difference no longer stops a copy, and
[the count is gone](one-process-pays.md#a-copy-that-differs).

## Evidence

`tests/runtime/digests_test.cpp` plants a differing output and a differing state, and both are named. Twenty random histories
of 400 rounds, with failovers, reloads, parks, stopped shards and dropped notes, raise no alarm and keep the two copies'
snapshots equal byte for byte.
