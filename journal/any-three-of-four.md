# Commit on any three of four

**Problem.** In 0.4.0 a commit [needed all three members](commit-on-every-member.md), and the only cure for a late one was to evict it through etcd and
copy its state elsewhere while [acknowledgements waited](repair-holds-acknowledgements.md). A silent death at full size cost records 0.25 s and
acknowledgements about 2 s. A wrong suspicion cost the same, and on [400 machines](fleet-delays.md) some box is always late.

## Options

| Option | Verdict |
|---|---|
| Keep three members, and detect and copy faster | The wait for a copy grows with the state, and no detector is both quick and never wrong. Reasoned |
| A spare that trades places with a late member | Each stall costs swaps of the map, and one wrong trade followed by two deaths waits for ever. Reasoned |
| Raft groups of five | The same safety at five thirds of the cost, where this takes four thirds. Reasoned |
| Four members, a commit on any three, and only the map unseats a primary | Built as `4bd5dde`. See the figures below |
| **Four members, a commit on any three, and backups take over by themselves** | Chosen |

A commit on three of four meets any two of the four, so a claim needs only two promises. That is why a shard goes on with two members dead,
as soon as it has a joiner to commit with.

## Who unseats a silent primary

Both forms were run alternately at full size, with one silent kill in each run, on a quiet 32-core machine. The chosen form is `303f5b9`.

| Form | Longest wait, ms | Clients had moved after | Every shard answered after | Cores | Memory |
|---|---|---|---|---|---|
| Only the map | 254, 262, 252 | 44 to 53 | 218 to 230 | 14.1 to 15.2 | 24.7 GiB |
| **Backups take over** | 163, 130, 129 | 52 to 55 | 88 to 96 | 13.7 to 14.3 | 24.6 GiB |
| The same with `--spares 0`, once, on a machine that lost some time to others | 2,461 | 49 | 229 | 13.8 | 19.9 GiB |

The map's form waits 180 ms for its verdict, which could be shortened, but every wrong verdict then costs a swap and a box's whole share. Under
[a fleet's delays](fleet-delays.md) it was also the worse. In the run of 163 ms the last console took 116 ms to leave the dead box.

## Where the rules differ from their first wording

The first wording had line-ups that name each member's disk and incarnation, logs with holes, and a claimant that always splices. Each was replaced by something with fewer cases.

| First wording | Built | Why |
|---|---|---|
| A line-up names incarnations, and every restart adds a line-up | A line-up names boxes. A restart raises the epoch, and each promise says from which epoch its box has run | A box knows when it started, so the map need not. A flapping box no longer lengthens the list |
| A claim carries the line-ups | A box holds a claim until its own disk has a map of that epoch | With claims on maps that no disk had, a blackout could forget a line-up that had committed |
| Every claimant splices the furthest log from the answers | The claimant must have the furthest log, as in Raft, and a promise carries the few entries that it lacks. Splicing from disks remains for blackouts | The usual take-over is one round trip, and reads no disk |
| A follower's log may have holes | The log in memory is one unbroken run. A joiner skips to the commit point, and the journal, which only grows, keeps what came before | The journal is a set already, so cutting the log in memory loses nothing |

## What went wrong

[The model](model.md) and its transcription found seven faults in the first draft, nearly all in the splice from disks. The simulator then found these, all of progress:

| Fault | Cure |
|---|---|
| A primary that claimed again in a new epoch, and a backup with a higher claim, each waited for the other's promise | A claimant refuses a lower claim, so the primary learns of the higher one |
| A member that had installed a snapshot reported less than it held | What it holds starts at the snapshot |
| A source that had lost its copy answered a joiner "not yet" for ever | The joiner moves to the next source |

Real clusters found one more. At a shard's birth all four members claimed within 45 ms of each other, so over half the shards began on the wrong box and were
handed home a second later. That unsettled several tests, and once handed a shard to a copy that was about to differ. The others now give the home box a second.

We had guessed that the first full-size run would be no worse than 0.4.0's. A kill cost 1.2 s, and a rejoin as much. The protocol was right, but
[busy lanes were taken for dead](busy-or-dead.md), and their shards were chased from box to box.

## What it did not cure

- Two deaths at once still cost acknowledgements one copy.
- Every take-over is written to the map, as a hint for boxes that missed its announcement. On a noisy fleet that is a new map every few tens of milliseconds.
- Three deaths at once, and even splits of the network, [stop more shards](../docs/sizing.md#spares) than before. Those percentages are computed: with one ring
  of 25 boxes, 75 of the 2,300 triples lie within one shard's four.
