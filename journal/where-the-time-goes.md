# Where the time goes on 24 machines

**The question.** When a site dies in a storm among 41 million processes, how long does an ordinary reading wait, and for what?
One machine cannot answer it: its links cost nothing, its boxes are short of cores together, and it has no room for the real rate.

**The answer.** The limit is 0.16 s, and the target 1 s. In the last six runs of 0.7.0 the longest wait was **0.65 to 1.33 s,** and three of them met the target. On the machines of the last three, 0.6.1 took 12.6 s and was not finished with its audit.
The storm itself cost under 1 s in five of the six. **What is left is a stalled link in the calm, and a robbed box that takes shards over.** [The latest table](#with-cheaper-lanes-and-named-heirs) has the figures, and what to try next.

## Method

24 virtual machines of eight cores lay in three sites, 10 ms apart, and ten of six cores made the load. Tunnels join them, and run on their cores. Other tenants took up to 3.6 cores of a machine, and which ones changed within seconds.
The cluster had 192 shards, and eight nodes and two lanes a box. The load is `--load national --full`: 41 million processes and 4 million messages a second, for 40 s. A storm of four million inputs comes in the middle, and 0.3 s into it the first site freezes.
`bench/where/where.py` ran it and made the figures ([the method](../docs/benchmark.md)). Each column is **one run**, in this order on the same machines, and no machine was replaced. All audits passed.

**The limit** is five round trips of 10 ms, three writes of 0.2 ms, three beats of 9 ms, and 80 ms to notice the loss and take over. A reading needs three commits in a row, and two trips between its client and the cluster.
It holds only if the storm's second fits into the cores and the links.

## The table

Times count from the storm's start. A phase gives the times at which half, 90% and all of the 16 survivors had finished.

| | 0.6.1, with counters (c17d2f6b) | With [the compact form](compact-form.md) (13347723) | Also with cheaper moves and [flat records](flat-records.md) (a3ae9437) |
|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **20.0** | **4.9** | **9.2**, and growing when the load ended |
| Of one that was due in the storm, s | 20.0 | 4.9 | 2.7 |
| Before the storm: p50; p99, ms | 209; 688 | 180; 360 | 168; 360 |
| Until 90% had drained: p50; p99, ms | 459; 7,471 | 336; 2,753 | 303; 1,573 |
| Primaries are taken over, s | 0.6; 0.7; 1.0 | 0.6; 0.6; 0.7 | 0.6; 0.6; 0.6 |
| Inputs wait under 150 ms at primaries, s | 4.0; 14.3; not by 20 | 3.5; 5.3; 7.2 | 1.0; 3.5; 4.1 |
| Inputs wait under 500 ms at gateways, s | Not by 20 | 5.5; 6.0; 6.1 | 4.7; 5.2; 5.3 |
| Commits take under 150 ms, s | 5.4; 10.1; 10.1 | 1.1; 2.8; 3.0 | 1.1; 2.9; 3.0 |
| Messages are confirmed within 500 ms, s | 7.3; 8.2; 8.3 | 2.5; 2.5; 2.5 | 2.7; 2.7; 2.8 |
| Backups are within 500 ms of their logs, s | 0; 2.4; 4.3 | 0; 1.8; 2.6 | 0; 0; 0 |
| No copy is loading, s | 62; not by 84 | 48; 55; 56 | 27; 55; 55 |
| Up to the 90%: computing | 40% | 44% | 36% |
| Sending, with the kernel and the tunnel | 24% | 24% | 24% |
| Working for the disk | 4% | 4% | 4% |
| Stolen | 9% | 4% | 7% |
| Idle | 23% | 25% | 29% |
| A survivor in the storm's second: events; cores of its nodes | 563,000; 2.8 | 604,000; 2.9 | 824,000; 1.5 |
| Bytes for an event: calm; in the storm's second | 293; 205 | 157; 94 | 159; 92 |
| A calm box's device: MB and packets a second | 94; 12,800 | 53; 14,600 | 52; 15,100 |
| Copies loaded in the 28 s before the storm | 79 | 27 | 0 |
| Take-overs; hand-overs in that time | 41; 104 | 15; 211 | 0; 101 |
| Sound boxes taken down, with the fill and the audit | 2 | 2 | 0 |
| Largest memory of a machine, GiB | 7.9 | 6.8 | 11.6 |
| Why the last were last | Two had lost 2.3 and 2.2 cores. One led 15 shards and sent 142 MB/s | None stood out. They had lost 0.1 to 0.7 cores, and had 1.3 to 1.7 idle | One had lost 3.0 cores, and one 0.9 |

The first column's machines lost twice as many cores before the storm as the second's, so the step from 20 to 4.9 s is not all the compact form's.

## What it shows

1. **The slowest readings wait in their gateway's line, for credit.** In all three runs they were for a few shards, whose primaries' own lines were 1 to 3 s long. A gateway gives up on an input after 10 s.
   The client then sends it again, and it joins the back of the line, which would explain why no queue of 0.6.1 was half as old as its slowest reading. That last step is read in the code, and was not traced.
2. **Those primaries are on short machines, and take in too little.** From 12 to 18 s of the third run, one box had lost 3.6 cores. Its seven primaries needed a quarter of a core, and it had 0.9 idle. Yet each took 8,600 inputs a second of the 17,000 that came,
   because an allowance halves whenever a node is 50 ms late. Its nodes meanwhile gave 0.36 cores to waking spares and to snapshots. Nothing moved its shards.
3. **The rebuilding begins just as the storm's backlog ends.** From 10 s on, shards are given new spares, and a box sends 30 MB of snapshots a second in place of 18.
4. **Halving the bytes freed no core in the kernel and the tunnel.** They take a quarter of each machine in every column, so their cost follows packets or wake-ups. A box sends 15,000 packets a second, and an idle one, with 1,600, took 0.4 cores.
5. **Flat records halved the nodes' time,** and half of the survivors had drained the storm in 1 s. The lanes then take two thirds as much as the nodes.

So the next steps are an order of work within a box, allowances that do not collapse, primaries that leave a short box, and one longer beat.

## Again, with relief during the rebuilding

After the third run, a lane that was only fetching or waking spares was allowed to take over from a short box ([suspecting](suspecting.md)). These ran in this order on another 24 machines, with 0.6.1 unpatched, so it has no counters. All audits passed.

| | 9b30d613 | 0.6.1 | 9b30d613 |
|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **2.9** | **5.2** | **8.4** |
| It was due at, s | 15.3 | 0.5 | 12.1 |
| Longest wait of one that was due in the first 10 s | 1.8 | 5.2 | 1.4 |
| Before the storm: p50; p99, ms | 129; 233 | 143; 319 | 135; 229 |
| Until 90% had drained: p50; p99, ms | 328; 1,114 | 344; 2,228 | 229; 688 |
| Readings that fall due wait under 1 s, by the load's parts, s | 1.5; 1.6; 1.6 | 5.0; 5.1; 5.1 | 1.0; 1.0; 1.1 |
| Primaries are taken over, s | 0.5; 0.6; 0.6 | | 0.5; 0.6; 0.6 |
| Inputs wait under 150 ms at primaries, s | 1.4; 2.4; 3.8 | | 1.0; 3.3; 3.3 |
| No copy is loading, s | 26; 37; 43 | | 28; 34; 35 |
| Up to the 90%: computing; sending; disk; stolen; idle, % | 35; 25; 3; 10; 27 | 40; 26; 4; 6; 24 | 34; 26; 4; 6; 30 |
| Bytes for an event: calm; in the storm's second | 169; 83 | | 179; 83 |
| A calm box's device: MB and packets a second | 55; 15,700 | 96; 15,400 | 57; 15,600 |
| Copies loaded before the storm; sound boxes taken down | 0; 0 | Not counted; 3 | 0; 0 |
| Hand-overs: before the storm; in the 20 s after it | 0; 141 | | 38; 103 |
| The box that the slowest reading awaited: stolen cores; idle | 0.9; 1.7 | | 3.5; 1.0 |

**The worst run is no better than 0.6.1's on the same machines.** The storm itself now costs a third as much. But in all three runs with cheaper moves, the longest wait began 12 to 15 s after the storm, when every shard is given a new spare while the old ones are still waking.
The relief was our guess at a cure, and it was not enough: the box that had lost 3.5 cores still led six shards, and their commits and transcripts were over a second late.

## With pacing, room and one beat

These have [paced repairs](pacing-repair.md), [an order of work](order-of-work.md), [primaries that follow room](work-follows-room.md), [one beat](one-beat.md) and [one scheduler](one-scheduler.md).
They ran on three sets of machines, and only columns of one set can be compared. The second and third sets needed 1.3 to 1.5 µs to lead an event, and the first 0.8. The last columns' build is that of c7ebafbb, but for a counter.

| | First set: f4202e2f | Second set: cce4b9c7 | Third set: c7ebafbb | 0.6.1 | c7ebafbb |
|---|---|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **2.0** | **5.9** | **20.0** | **Over 83.7** | **13.7** |
| Audits | Passed | Passed | Passed | Not reached in time | Passed |
| Before the storm: p50; p99, ms | 129; 217 | 147; 287 | 225; 1,180 | 209; 32,506 | 164; 623 |
| Until 90% had drained: p50; p99, ms | 557; 1,442 | 573; 3,473 | 639; 3,932 | 2,163; 55,575 | 418; 4,456 |
| Primaries are taken over, s | 0.6; 0.6; 0.6 | 0.6; 0.7; 0.7 | 0; 0.9; 1.1 | | 0.5; 0.9; 1.2 |
| Inputs wait under 150 ms at primaries, s | 0; 1.8; 1.9 | 0; 5.0; 6.3 | 1.3; 3.9; 16.9 | | 1.4; 7.2; 14.6 |
| No copy is loading, s | 20; 36; 57 | 15; 38; 62 | 18; 30; 70 | | 14; 21; 28 |
| Up to the 90%: computing; sending; disk; stolen; idle, % | 32; 22; 3; 16; 27 | 41; 16; 4; 14; 25 | 39; 15; 3; 18; 26 | 49; 20; 4; 12; 15 | 41; 16; 3; 13; 27 |
| Bytes for an event: calm; in the storm's second | 158; 85 | 186; 129 | 159; 119 | | 171; 131 |
| A calm box's device: MB and packets a second | 49; 10,600 | 44; 8,000 | 54; 7,200 | 90; 12,400 | 49; 7,900 |
| Copies loaded before the storm; sound boxes taken down | 0; 0 | 0; 0 | 0; 0 | Not counted; 15 | 0; 0 |
| Hand-overs: before the storm; in the 20 s after it | 164; 81 | 214; 77 | 154; 45 | | 168; 86 |
| The box that the slowest reading awaited: stolen cores; idle; primaries | 0.2; 2.8; 23 | 2.3; 1.2; 16 | 3.7; 0.8; 6 | | 3.9; 0.9; 8 |

From cce4b9c7 on, the lanes' bytes include frames that are passed on within a box, so those figures are too high. The device's are not.

| Other runs | Longest wait, s | Before the storm: p50; p99, ms | A calm device: MB; packets | Verdict |
|---|---|---|---|---|
| First set, with a beat of 30 ms | 2.7 | 143; 360 | 44; 8,000 | It led to the one beat |
| First set, c108cbbd with `--spares 3`, and 6% stolen | 2.0 | 123; 201 | 65; 11,300 | No gain for a third more bytes, so the default stays at two |
| Second set, with four lanes | 5.5 | 160; 319 | 53; 11,900 | No gain, for half as many packets again |

**What they show:**

1. **The late tail is gone** on the first set, where no reading of the rebuilding waited over 1.3 s. No version since has taken a sound box down, or loaded a copy in the calm.
2. **On the first set the limit is a lane.** Every slow reading awaited a sound box with 20 to 24 shards, whose two lanes were full beside 2.5 idle cores. The compact form is about 40% of a lane's time.
   [Fresh memory](fresh-memory.md) cost gateways 31% of theirs. Both causes were worked on afterwards, and the third set could not show what that gained.
3. **On the third set all long waits were behind one box.** It lost about four cores throughout, and its neighbour in the third site over five. It reported a capacity of 11%, and still led seven shards for the whole calm of both runs.
   In the first run its partners in the first site were robbed too. In the last they were not, so **why it kept them is not known.** It sent resignations that moved nothing, and the likeliest cause is that no backup looks prompt from so late a box.
4. **Pacing had made a new wait.** In the run of 20 s, one shard committed within 0.7 s and acknowledged after 14 s. It had been given a joiner, whose log counts for commits at once, but for acknowledgements only with its copy.
   The slow member was still complete, so that copy was paced. A primary now [says when its acknowledgements wait](pacing-repair.md#a-copy-that-would-replace-a-slow-member). That has run only in the simulator.
5. **Calm hand-overs did not fall.** A cluster on the third set that had no load at all made 331 in 66 s.

**What stood in the way then,** in the order in which we meant to try it:

1. A box at a tenth of its capacity must lose its primaries, whatever it thinks of its backups. If both are robbed too, a spare on a box with room must wake first.
2. Sound boxes begin to wake their spares while the storm's inputs still wait on others.
3. The lanes' cost for an event, and the hand-overs that gain nothing.

## With cheaper lanes and named heirs

These have [cheaper lanes](bundles.md), [a heap that is touched ahead](fresh-memory.md), [nodes that fetch in bursts](fetching-in-bursts.md), [one rule of relief](work-follows-room.md) and [brief pages for readers that move](output-streams.md#a-crowd-that-comes-back).
[A profile of the storm](the-clusters-shape.md) chose them. They were not run one by one here, and each file has what its change gained alone.

The last runs measure for 80 s, so the load goes on for 40 s after the storm and outlasts the waking of spares. They ran in this order on one set of machines, whose processors needed 1.0 µs to lead an event. *Held* keeps one survivor to four of its cores.

| | 90d87aa2 | 0.6.1 | 90d87aa2, held | 90d87aa2 |
|---|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **0.93** | **12.6** | **1.33** | **1.13** |
| It was due at, s | 0.1 | 23.4 | -38.5 | -35.6 |
| Slowest record of the storm, s | 0.93 | | 0.76 | 0.79 |
| Audits | Passed | Not finished in time | Passed | Passed |
| Before the storm: p50; p99, ms | 129; 172 | 164; 360 | 129; 184 | 127; 176 |
| Until 90% had drained: p50; p99, ms | 311; 590 | 442; 4,194 | 287; 557 | 250; 500 |
| Primaries are taken over, s | 0.6; 0.6; 0.6 | | 0.6; 0.7; 0.7 | 0.6; 0.7; 0.7 |
| Inputs wait under 150 ms at primaries, s | 0; 0.8; 0.8 | | 0; 0.8; 0.8 | 0; 0.8; 1.1 |
| Commits take under 150 ms, s | 0; 1.1; 1.1 | | 0; 1.1; 1.2 | 0; 0.9; 0.9 |
| No copy is loading, s | 15; 21; 30 | | 17; 21; 21 | 16; 19; 20 |
| Up to the 90%: computing; sending; disk; stolen; idle, % | 41; 21; 2; 5; 31 | 47; 24; 4; 4; 21 | 40; 21; 2; 3; 30 | 39; 22; 2; 3; 34 |
| A calm box's cores: nodes; lanes; gateways | 0.91; 0.51; 0.22 | 1.87; 0.49; 0.18 | 0.92; 0.52; 0.17 | 0.88; 0.50; 0.17 |
| Bytes for an event: calm; in the storm's second | 155; 81 | | 156; 85 | 151; 83 |
| A calm box's device: MB and packets a second | 48; 7,800 | 91; 13,100 | 50; 7,500 | 48; 7,400 |
| Copies loaded before the storm; sound boxes taken down | 0; 0 | Not counted; 2 | 0; 0 | 0; 0 |
| New primaries in the calm 48 s | 61 | | 48 | 41 |
| Why the last were last | The storm's slowest acknowledgement awaited a box that had lost 1.4 cores and led 14 shards | The last had lost 2.9 cores, and was taken down | Links stalled, 7 s into the load | Links stalled, 10 s into the load |

Earlier that day, on two other sets of machines, all audits passed and no box was taken down:

| Set | Version and load | Load after the storm, s | Longest wait, s | Before the storm: p99, ms | Stolen in the storm | Last spare awake, s |
|---|---|---|---|---|---|---|
| Quick | 972dc0a6 | 15 | **0.65** | 172 | 10% | 51 |
| The same | b03520c9, before these changes | 15 | 1.66 | 172 | 3% | 20 |
| The same | 972dc0a6, held | 15 | **1.15** | 246 | 11% | 36 |
| Another | b863a9df | 40 | **0.79** | 168 | 6% | 24 |
| The same | b863a9df, at twice the rate | 20 | 2.46, and it recovered in 9 GiB a box | 250 | 4% | 51 |

**What stood in the way then,** in the order in which we meant to try it:

1. **A request that is lost costs over a second.** In both of the last runs that missed, links stalled for 0.3 to 0.5 s in the calm, and some devices sent almost nothing. We do not know why, though the machines' memory rose by 130 MB for just that moment.
   The slowest input then waited 1.05 and 1.08 s for an answer, with no queue as old. That looks like the gateway's timeout of a second, but was not traced.
2. **A robbed box still takes shards over.** The 1.15 s were behind one that had lost 2.7 cores and led twelve. No set of these runs was robbed as badly as the one that gave 20 s, so that case is not shown to be cured.
3. **The map's verdict makes every shard claim a new term** in the midst of the storm ([work follows room](work-follows-room.md)).
4. The kernel and the tunnel take as much of a calm box as all of Tandem's threads. Spares' snapshots are over a quarter of its bytes.
5. Rebuilt copies: a joiner was still waiting for a snapshot up to 59 s after the loss, which is later than the load ended.

## The release's runs

The questions were whether a robbed machine still costs 20 s, and where the rows with more data, less load and fewer machines break. Since the last table, [lost answers are sent again](one-beat.md#an-answer-that-is-lost-on-another-lanes-link),
[a primary keeps committing while it renews its term](renewing-a-term.md), and [records fold](folded-records.md). No machine was replaced, and no run was repeated.

The second set of machines was the most robbed that we have met. Other tenants took 19 to 25% of it, and over four cores of some boxes. These ran on it in this order:

| | 98001141 | 0.6.1 | 98001141, held | 98001141 |
|---|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **1.08** | **Over 95** | **3.55** | **1.67** |
| The limit, s | 0.17 | | 0.16 | 0.17 |
| Audits | Passed | Not reached in time | Passed | Passed |
| Before the storm: p50; p99, ms | 160; 262 | 303; 7,995 | 176; 344 | 188; 328 |
| Until 90% had drained: p50; p99, ms | 360; 688 | 3,408; 41,943 | 352; 1,507 | 385; 1,016 |
| Primaries are taken over, s | 0.6; 0.6; 0.6 | | 0.6; 0.9; 1.3 | 0.6; 0.7; 0.7 |
| Inputs wait under 150 ms at primaries, s | 0; 0.7; 0.9 | | 0; 3.8; 4.2 | 0; 1.5; 1.6 |
| Commits take under 150 ms, s | 0; 2.2; 4.9 | | 1.2; 3.2; 3.9 | 1.2; 1.4; 1.5 |
| No copy is loading, s | 18; 55; not by 64 | | 13; 51; not by 64 | 20; not by 64 |
| Up to the 90%: computing; sending; disk; stolen; idle, % | 39; 17; 2; 17; 26 | 53; 16; 3; 17; 11 | 35; 12; 3; 21; 26 | 40; 16; 2; 17; 25 |
| A calm box's cores: nodes; lanes; gateways | 1.06; 0.46; 0.21 | 2.20; 0.42; 0.27 | 1.15; 0.44; 0.18 | 1.22; 0.46; 0.19 |
| Bytes for an event: calm; in the storm's second | 158; 78 | | 139; 85 | 143; 81 |
| A calm box's device: MB and packets a second | 49; 7,200 | 80; 10,300 | 44; 7,100 | 46; 7,100 |
| In the calm 48 s: spares that were called and woke; hand-overs | 101; 173 | | 169; 198 | 141; 164 |
| Times that a sound box was taken down | 1, after the load | 12 | 4, one box, before the storm | 0 |
| Why the last were last | A box stalled for 0.8 s in the calm. The storm's slowest record took 0.94 s | It never recovered | The held box also lost 1.6 cores, had none idle, and led nine shards. Its partners were robbed too | The box had lost 3.3 cores, and led four |

The other runs were one each. *Thieves* are threads of real-time priority that took 50% of one survivor and 65% of another.

| Set | Version and load | Longest wait, s | Before the storm: p99, ms | Times that a sound box was taken down | Audits |
|---|---|---|---|---|---|
| First, with 10% stolen | 916c332c | **0.66** | 254 | 0 | Passed |
| The same | 916c332c, with thieves | 10.8 | 270 | 1 | Passed |
| The same | 916c332c, with 2 KiB for a meter, in 192 shards | 23.6, in 30.5 GiB a box | 344 | 7 | Not reached in time |
| The same | 7a1e660a's code, with thieves | **1.85** | 336 | 2, and the load counted 9 take-downs in all | Passed |
| Second | 98001141, at half the rate | 1.52 | 201 | 0 | Passed |
| The same | 98001141, with 2 KiB for a meter, in 384 shards | 1.77 | 270 to 418, by the load's parts | 0 | Passed |
| Twelve machines, with 19% stolen | 7ad9d4c5 | 5.70, in 15.4 GiB a box | 590 | 1 | Passed |

The survivors' files of the second set's last two runs were over the size that we could fetch, so those have no table of phases and no figure for memory.

**What they show:**

1. **We had the robbed case wrong.** The waits of over 10 s were not behind robbed primaries. Sound primaries [held their inputs for a robbed backup](order-of-work.md#a-backup-on-a-robbed-box).
2. **Shards of 430 MB split by themselves,** and went on doing so through the repair. 192 became 257, and acknowledgements waited for each child's copies. With twice the shards, the same data cost 1.8 s.
3. **Half the rate gains nothing** on robbed machines, since the storm has the same size.
4. **Twelve machines are too few.** The eight survivors had 11% of their cores idle in the storm, and needed 7 s to drain it.

**What stands in the way:**

1. **A box that loses half its cores.** After a site's loss two shards in three have only three members, so their commits need every one. With a tenth stolen the second is met, and with over a fifth it is not. A sixth member would let commits pass such a box, for a third more bytes.
2. **Stalls of whole machines,** of 0.6 to 1.7 s. They cost about a second in the calm of each run on the second set, and the longest take a sound box down.
3. **The steady wait.** Each of a reading's three steps waits for a beat and a commit. The long beat that halves the packets makes that 130 ms at the median on calm machines, so a p99 of 150 ms has no room for any stall.
4. **The cost of an event** is [spread evenly](folded-records.md), and spares' snapshots are still a quarter of the bytes.
5. **Repair on a robbed box** [reads its journal at the least rate](pacing-repair.md#why-the-last-spares-and-joiners-are-late), and had not ended after 64 s.

## Runs that failed

The first try used other scripts, and had the machines begin the next run as soon as their part in the first was over. For the frozen site that was after 3 s. Its boxes had the same cluster's files, so they rejoined the first run with empty disks, and the second run never formed.
The first still passed its audits, with a longest wait of 9.2 s on 0.6.1, but it is not the job that was to be measured.

A run on the third set was to hold one box to four cores. Its generators started while the previous cluster still lived, and filled that. The new cluster then rightly answered that it did not know their earlier inputs, so there is no figure.
