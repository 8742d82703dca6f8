# The full load falls behind, and what gives way

**Problem.** Every comparison that chose the lean path and the spares ran for 8 to 15 s. The first runs of 65 s at full size, with no fault, fell behind after 15 to 35 s on one machine.
The longest waits were 5.9 s to over 28 s, and memory grew from 19 GiB to as much as 51. With `--backups 1`, none of three runs had finished after 100 s. A second machine kept up. All 25 boxes share one disk.

Every figure here is from a single run of `tandem bench --full` on a virtual machine of 32 cores, with the disk's own counters. The machines differed from hour to hour, so the rows do not rank small differences.

## The cause

Eight plain writers, with no Tandem running, got 1.6 to 2.2 GB/s from that disk, and then 430 to 510 MB/s in spells of some seconds. So the disk has slow spells. These three runs came on the same machine:

| Version | Written outside a spell, MB/s | In a spell | Longest wait |
|---|---|---|---|
| 0.5.1 | 460 to 510 | One of about 3 s, at 400 MB/s | 1.1 s |
| 980fea9 with `--spares 0` | 340 to 410 | It met none | 0.11 s |
| 980fea9 | 710 to 960 | One of 33 s, at 530 MB/s. A small sync took 75 ms at first, and 280 ms at its end | 11 s |

The journals wrote only about 340 MB/s, which would have fitted. Two things were wrong with the rest.

1. **Snapshots overdrew their budget,** which is two thirds of the journal. A snapshot was charged only when it was saved. A spare's takes most of a second to come, and the store went on asking meanwhile,
   so the slower the cluster became, the more it asked for. Each such checkpoint was then saved by four members, however lately they had saved, and most of that was not charged.
2. **Nothing gave way.** A journal has one write under way, and so had each lane's snapshots, so they shared a short disk about equally.

## The least that must be written

Let J be the journals' rate and S the size of all snapshots, which are 340 MB/s and 25 GB for five members. If every snapshot is written once in L seconds, the disk takes J + S/L and holds S + JL, and a replay covers up to L seconds.
All of the grid's state changes within seconds, so increments save nothing. Less writing always costs space, and no fixed choice suits both a slow disk and a small one.

| Snapshots, for each byte of the journal | Written, MB/s | Held, GB | L, s | Used |
|---|---|---|---|---|
| 0.46 | 500 | 79 | 160 | On a disk that stays short of time |
| 2/3 | 570 | 62 | 110 | Usually |
| 1 | 680 | 50 | 74 | To catch up, or with under a fifth of the disk free |
| 2 | 1,020 | 37 | 37 | With under a twentieth free |

## Options

| Option | Verdict |
|---|---|
| Give the journal a higher I/O priority | Reasoned. The queue lies in the hypervisor or the device, which do not see it |
| Ask for no snapshot while syncs are slow | Reasoned. Those under way and other boxes' checkpoints would still come at full speed, and repair would need a rule of its own |
| Let the snapshots' thread sleep between pieces | Reasoned. It also prepares the journal's segments and begins reads, so its jobs now have a time at which they are due |
| A fixed limit for a slow sync | Reasoned. A disk that is always slow would never get past the least rate |
| Let a lane save up unused budget, to catch up later | Built, and replaced. It needed two clocks, and a debt from the first minute kept the journal from being trimmed until the disk was full |
| **Charge a snapshot when it is asked for, and save another's checkpoint only in the second half of the shard's lap** | Chosen |
| **One rate for all bulk work, which follows the time of the journal's writes** | Chosen |

A write is slow if it takes 5 ms more than twice the usual time, which is the best of the last minute or two. Each slow write takes at least three tenths off the rate, and quick ones double it in 125 ms.
The lanes need not talk, since those that share a disk all see its queue. A backup is another program, so it times small synced writes of its own.

Snapshots always get 2 MB/s for each lane. They also get as large a share of the journal's bytes as the journal is overgrown, which balances at 1.46 times its usual size. With under a fiftieth of the disk free they do not give way at all.

## Measured

| Run | Outcome |
|---|---|
| No spell, which shows the charging alone | 500 to 720 MB/s, and about 590 on average, where it was 710 to 960 |
| Writes capped at 480 MB/s for 30 s | It kept up. Waits stayed under 250 ms, but for 0.78 s when the disk itself fell to 410 MB/s. The old version was not run under the cap |
| Later in that run, the disk gave 220 to 280 MB/s for 6 s | That is less than the journals need. The longest wait was 3.5 s |
| 200 s with no spell, before the journal followed the free space | Waits stayed under 170 ms after the first seconds, and memory was level. **At 165 s it filled the 79 GB that the disk had,** and the hosts stopped |
| 220 s on a poor machine: up to 12 cores were stolen, and the disk gave 290 to 500 MB/s for two fifths of the time | It ended, and caught up whenever the disk let it. The files levelled off, with the disk nearly full. Memory went from 20 to 28 GiB. **The longest wait was 5.3 s** |
| `--seconds 65 --backups 1`, with no spell | The backup took 30 s. Its first seconds cost a wait of 3.9 s with all cores busy, while the copies of each shard set 16 GiB of processes aside for the cut |
| `--fault kill` | 171 ms for the death, and at most 114 ms while the spares were rebuilt |
| `--load national --processes 4000000 --boxes 12 --nodes 4 --fault kill` | 119 ms for the death, and at most 81 ms afterwards. 0.5.1 had 0.71 s. A run without the pacing had 131 ms on six boxes, so that gain is not the pacing's |
| `--fault blackout`, 3 s into the run | 7.6 s |

In the run of 220 s the files that are kept for replays still held 10 to 13 GB while snapshots had ceased to give way for want of room. They now shrink first. Two last runs had that change and the pacing of backups, again on a poor machine:

| Run | Outcome |
|---|---|
| 180 s | Two spells near 400 MB/s cost waits of about 0.2 s, and of 0.4 and 1.2 s at worst. One at 330 MB/s cost 1.7 s. The files levelled off near 80 GB. At 135 s the disk fell to between 210 and 330 MB/s for 12 s, with syncs of 1.2 s. **The longest wait was then 28 s,** memory peaked at 37 GiB, and the run had not recovered when it ended in a further spell |
| `--seconds 50 --backups 1` | A spell of 18 s at 310 to 420 MB/s came during the backup, which gave way. The longest wait was 3.1 s. **The run had not ended when it was stopped at 80 s,** about 50 s into the backup |

In the first of these the waits went on growing for 20 s after the median sync was quick again, with 28 to 30 cores busy and up to 1.3 GB/s of reads. Syncs of over a second have probably had boxes taken down, and their copies loaded again. That was not traced.

Five boxes with two spares also shared a small disk that was filled for 15 s under load. All five hosts stopped. They were started again once there was room, and the benchmark's audit found nothing lost or repeated.

## Snapshots in memory

Nothing bounded how many snapshots a lane held. An erasure or a damaged segment asked for all at once, copies could arrive faster than the disk took them, and after a restart the disk could read faster than the nodes loaded.
Each now waits while the lane holds 128 MiB. Releasing a count at the right places would have been easy to get wrong, so the lane only watches which bins still have a holder.

## Wrong guesses

- That the trouble begins with the first trim of the journals. No journal had been trimmed after 50 s.
- That the disk is slow all the time. It is four times faster than the load needs, and then for half a minute too slow.
- That writing less was the whole cure. The first run that was long enough ran out of space.

## What is left

- A spell below the journals' own rate still makes clients wait. Only fewer or smaller logs can help there.
- After a stall of the whole disk, the cluster takes much longer to recover than the stall lasted.
- Snapshots that are due for a long replay are outside the budget. In one run snapshots wrote 1.2 times the journal for the first minute, probably because a slow filling of the state had made all of them due.
- A blackout after the first trim must read about 60 GB, which takes 30 s on this one disk (reasoned). A copy would have to vote before it has read its snapshot, and a journal would need an index of its segments.
- Half of a shared journal is dead at any time, since a segment stays until its last shard has saved. A journal for each group of shards would free that, at a sync for each.

**Spares' requests take turns.** With the bound on snapshots in memory, a lane whose spares all asked at once had most checkpoints refused by their takers or declined by itself, and each retry came in step with the others.
In the simulator up to 13 of 16 spares had no snapshot after 3 s. With at most three requests open, all had one, on 16 seeds of 16.

## A box's return on a shared disk

With 25 boxes on one disk, a return costs more than the death. One traced run of `--full --kills 3 --state-bytes 8192` at 5022177 waited 481, 877 and 797 ms, each within two seconds of the restart.
Commits were late then in shards that had no member on that box too, while the nodes kept up and the cluster used fewer cores. The box was still reading its old journal, which it does on several threads and with no pace.
So the likely cause is that it takes the disk from the others, and boxes with disks of their own would not feel it. The read must stay fast after a blackout, and the store begins it before the box knows which case it is in.

One attempt gave that read the pace of a spare's, once the map showed three complete members without the box. Five boxes with no other load, and journals of about 150 MB, made three returns each way. Clients waited 0.04 to 0.19 s with it and 0.13 to 0.26 s without.
The cluster was healthy within 1.5 s either way, which is sooner than the pace allows, so it cannot have held for long. That shows no gain, and it was not kept.

The lane now asks for leisure while three other members are complete, and the read then gives way as a backup does, by small synced writes of its own. The full grid had two kills and returns, in turn with the commit before.
The longest waits were 0.50, 1.71 and 0.57 s with it. In the second, the disk was slow throughout. Without it one run waited 0.69 s, and two were stopped by our time limit before they gave figures. **So no gain is shown.**
