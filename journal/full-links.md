# Full links: a window of time at the gateway

## The problem

**Found by** a model testing overload. Five boxes had cards of 300 Mbit/s. In 0.6.1, one burst of 80 MB made another client wait 6 to over 40 s, with up to 33 sound boxes taken down. A box's return under half load stopped the cluster for good.

Every bound was in bytes and for one shard: 8 MiB on its way from a gateway, and 8 MiB of uncommitted log, which goes out four times. For 40 shards on such cards that is many seconds of queue, ahead of heartbeats and commits.
Each timeout and each new term then sent all of it again.

## Options

| Option | Verdict |
|---|---|
| One budget for all of a box's links, with the log first and inputs second | Reasoned. It needs the card's rate, which a link shows only when it is full. Inputs need a queue in the lane and a least share, and a wrong budget would throttle the storm's inputs on every beat |
| Inputs over the links for snapshots | Reasoned. Those are read only in what is left of a beat |
| A primary takes no input while its log waits for links | Reasoned. The inputs have crossed a link by then, and wait in its memory |
| A window for each box, at the gateway | Reasoned. One stopped shard would hold all of it |
| **A window for each shard, at the gateway: what it has lately taken in 100 ms and two round trips** | Chosen |

An input is out from when it is sent until it is answered, or is known to be logged. So the window covers the links, the log and the disks alike, and needs to know the speed of none. Shards and gateways that share a narrow place hold about 100 ms of it together.
It doubles with each quick round trip. A stall costs it nothing, since all that was out comes back at once. A shard may always be sent 64 KiB, which is over a thousand readings, so a take-over's backlog needs no ramp.

**A repeat is still sent and logged in full.** We had planned a frame that names an open input in place of repeating it. A repeat of all that is open is now 100 ms of traffic, where it was up to 8 MiB for each shard and gateway, so that frame was not built.
There is likewise no common budget for a box. Snapshots give way by [their own pace](pacing-repair.md), and on the disk by [the journal's writes](falling-behind.md).

## Measured

The machine had a load average of 40 to 60 from other work. "Before" already had [allowances by time](allowances-by-time.md), and no box was taken down in any of these.

| | 0.6.1, three runs | Before | With the window; a second run, with later changes |
|---|---|---|---|
| A burst of 80 MB: a light client's longest wait, s | 6, 24, over 40 | 1.8, 3.9, 2.1 | **0.6; 0.9** |
| MB sent, where about 400 suffice | Up to 6,400 | 482, 540, 511 | 407; 418 |
| The hosts' memory, MiB | | 1,015, 1,213, 991 | 592; 922 |
| A box returns after 15 s: a light client's longest wait, s | 24 to 31 | 6.3 | **1.3; 1.9** |

The simulator's cards are harsher, since everything waits in one queue with no bound. Five boxes had cards of 80 Mbit/s, half full on average, and a burst of 1.2 to 2.5 s of their time. These are six seeds of `Rebound`:

| | The waits were as before, s after the burst's own time |
|---|---|
| No window | 17. In the other five, a whole second passed with no answer at all, and one took two boxes down |
| The window | 7, 10, 13, 7, 11, 12 |
| Also a least window of 8 kB | 8, 15, 5, 5, 22, 16 |
| The window, and no moves for room | 3, 7, 5, 5, 8, 8 |

**Primaries moved although every box's links were full.** Each move repeats the open inputs, and the box that ends up with most shards sets the pace. Such moves have since been stopped, and the table was not made again. A smaller least window was our guess, and did not help.
In two seeds, letting all followers share a full link, where two go first, was no better either.

## Repeats that timeouts cause

The window begins at 64 KiB for each gateway and shard, so a burst still puts about a second into the queues at once. Every shard's timeout of one second then passed, about 90 in all, and each sent all of its open inputs again. The burst cost 236 MB where 96 suffice.
A gateway now waits twice as long as its slowest recent answer to a first attempt, and 3 s at most.

The floor for `Rebound` is set by its fullest card, which has 4.3 MB a second to spare and must carry 22 MB of a burst of 2 s. That is 5.1 s, and the test needs about two more to see a whole second of usual waits.
**So the target, the burst's own time and a second, is below the floor** while all five members get every entry. These are seconds from the burst's start to the end of the first usual second, in six seeds:

| | With moves for room | With those moves switched off |
|---|---|---|
| A fixed timeout | 10, 13, 14, 15, 15, 16 | 10, 11, 12, 12, 13, 16 |
| **Twice the slowest answer** | 8, 11, 11, 11, 12, 15 | 7, 9, 9, 9, 10, 13 |
| Three times | 8, 10, 11, 12, 12, 13 | 7, 8, 8, 9, 10, 12 |
| No timeout at all | | 7, 7, 8, 9, 9, 10 |

**What is left is mostly moves:** 24 to 67 hand-overs in those seconds, with boxes swinging between no primaries and eight. A box whose card is full of its own traffic counts as slowed. Remembering for 4 or 20 times as long that its partners were late too did not help.

With later changes to relief, 24 seeds took 8.1 s on average and 11 at most, with 13 hand-overs. With moves for room switched off they took 7.4 and 9, so the moves now cost under a second.
The one seed of `KnownBugRebound` had come to pass by luck, and the test now has sixteen.

On real links, under a load average of 60 to 100, the burst of 80 MB then cost a light client 0.7, 0.8 and 1.5 s, and a box's return 1.6 s. No sound box was taken down.
An earlier run of the return, with [the first rule for early credit](slow-commits.md), waited 3.8 s and took two down.

## Left open

- Large answers and messages are not paced (`KnownBugNarrowLinks`).
- A returning box is sent the log that it missed as fast as the links go. The others keep up to 16 MiB of it for each shard, which took five hosts to 2.9 and 3.3 GiB.
