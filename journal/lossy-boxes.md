# A box that loses packets is known by TCP's count

This describes 0.4.0. [Another design](busy-or-dead.md) has replaced it.

**Problem.** A box that lost a fifth or more of its packets stayed in. Its heartbeats mostly arrived in time, and its stalls were excused for
2 s, because it was [copying](patience.md). [Rerouting](slow-copies.md) took its copies away a few shards at a time, so a repair beside it
took 2 to 3 s and sometimes more. One run had waited 5.21 s.

To see the tail, `lossy_joiner` was played with losses of 20, 25, 30, 30, 35 and 40%, each beside a flapping box and a dead one. That is twelve
episodes a run. Eight runs shared 32 cores, at a load of about 100, with seeds 1 to 8.

| | Longest wait of each run, s | Episodes of 96 over 2.5 s; over 3 s |
|---|---|---|
| `d5c6063`, before | 3.57, 3.24, 4.17, **4.84**, 2.84, 2.66, 3.55, 3.49 | 25; 12 |
| `db7f85f`, with the rule | 2.19, 2.58, 2.35, 1.63, 2.20, 2.55, 2.12, 1.55 | 2; 0 |

Eight more seeds of the old code gave 2.42 to 3.83 s. No run of either failed. A client that meets both faulty boxes spends 2 s in its own timeouts.

## Options

| Option | Verdict |
|---|---|
| Less patience with a copying box | Reasoned. That is what took sound boxes down in chains |
| Count repeated short stalls with several partners | Reasoned. A returning box under full load has just those |
| Count heartbeats that come late | Reasoned. A source whose link is full queues its heartbeats too, and it is the box that the repair needs most |
| Dial a stalled link afresh | Reasoned. A handshake through 30% loss is slower than TCP's backing off |
| **Ask the kernel what it had to send again** | Chosen. The kernel acknowledges packets however busy the host is, and a queue delays them without losing them |

## The rule

With each echo of a heartbeat, a box reads that link's retransmissions, less those that the other end says were needless. Any rise counts as one
loss, so an outage or a burst counts once. The sum fades by a thirty-second with each heartbeat.

- A box is *lossy* when its links with three others have had about four losses in a second. Two faulty boxes would explain two such links.
- Those links must be three times as bad as what [sound boxes suffer](patience.md#the-rule), so loss everywhere condemns nobody.
- Loss alone does nothing. The box goes once a stall or a copy with it is 0.3 s behind.
- Its probation does not run while it is lossy. It is let in if a shard needs it, or as a third box when no sound one waits.

One lossy link names no box, and is left to rerouting.

## Wrong guesses

| We thought | But |
|---|---|
| That one threshold would do | Losses come at random, and a simulated box at 20% ended its probation in a lucky half second. It now takes a third as much to stay lossy |
| That a lossy box could always be spared | A second reader showed, by reasoning, that a shard's last complete member would be taken out and let in by turns, and so would two lossy boxes of four. Neither is taken out now |

## What it costs

A box that is out for this probes every other, as after a cut link: 10,000 heartbeats a second among 400 boxes (reasoned). At 5% loss a box
stayed in through the benchmark's fault. Loss that holds nobody up leaves it in too, [for 45 s in one run](separate-machines.md#version-040-on-seven-machines). Before Linux 6.15 TCP resends later, so fewer echoes come and the rule should be
slower; only the simulator has that timing.
