# Credit in place of refusals

## Problem

Under a burst of three times its capacity, 0.5.1 carried its load, but clients sent each input 9 to 17 times, gateways took a quarter of the cores, and an operator's command waited 7 to 9 s behind the readings.
A refused input also made its successors meet a gap, so up to half of the logged inputs did nothing. The gateway had grown [five throttles](overload-at-the-door.md) against this: a window, a window for retries, a bound on links, a standing wait and shares.
The window had a fault of its own. Only final answers made room in it, so acknowledgements that waited for a repair also stopped new inputs and their records.

## The design

[The architecture](../docs/architecture.md#overload) describes it. These options were reasoned, unless they have figures.

| Question | Options | Choice |
|---|---|---|
| What does a primary do with an input that it has no time for? | Refuse it, and let credit make that rare. Or hold it | Hold it. Any refusal makes gaps behind it, and the credit would have to be right before the flood is seen |
| How is credit counted? | A running total that is granted. Or a limit on what is out, with each word from the shard returning all before it | The limit. A lost frame loses nothing, a new primary inherits nothing, and a shard that keeps up sends no frame |
| How many inputs may be logged? | A rate, cut when the node is late. Or a bound on those that have not yet run | The bound. A rate that a short stall has cut stays below the offered load, which would slow every failover |
| How does a command pass? | A flag that the client sets. Or the count of the connection's open inputs | The count. It needs nothing of released clients or of `curl`, and a flood cannot claim it |
| What is a client's credit for? | The whole connection. Or one shard's range of names | The range. One slow shard would soon hold all of a connection's credit. The frame has the range, so the client needs no layout |
| And for a client of 0.5.1? | Stop reading its socket. Or hold its inputs | Hold them, within the old bound on memory. Its pings and its other shards share that socket |
| And over HTTP? | Keep a waiting batch alive with interim answers. Or name the size of the next | The size. `fetch` hides interim answers, and a batch that is answered in 250 ms never meets the libraries' limit on silence |

A process that is pressed still answers `Busy`, because that is replicated state. Its series is retried in bursts that shrink to one input, which replaces the window for retries.
What remains beside credit are two plain bounds: the gateway's memory, and the bytes that a link can hold.

## Measured

Five boxes had one core, one lane and two nodes each, with their data in memory. The 32-core machine had a load average of 20 to 240 from other work, so **only differences of several times mean anything.**
"Before" is `cc7fa42`. Every run that was let finish passed the benchmark's audit.

| 330,000 messages a second, and a burst of 1.32 million more for 5 s; one run each | Before | With credit, and drafts on the beat |
|---|---|---|
| Carried while the backlog lasted | 420,000 to 570,000, after a dip to 290,000 | 580,000 to 800,000 |
| The gateways' cores meanwhile | 1.0 to 1.4 | 0.2 to 0.5 |
| The longest command | 8.4 s | 0.70 s |
| The longest reading | 23.6 s | 15.8 s |

The rest had three executing members, and a burst of 2.6 million for 3 s. Each setting ran twice, in turn.

| Least allowance; limit on the node's delay | Carried, in thousands a second | The longest command |
|---|---|---|
| 128; 60 ms | 1,265; 1,195 | 0.74; 0.50 s |
| 16; 60 ms | 1,271; 1,090 | 0.47; 0.48 s |
| 32; 30 ms | 1,364; 1,155 | 0.40; 0.45 s |

It is now 32 and 50 ms. A lower limit would be too near the two beats that a busy lane's entry can take. In the worst run, at a load average of over 200, a command waited 3.3 s and the backlog took 45 s. Commits took up to 90 ms then.

A low floor might have starved a box whose delay is not its own doing. With three busy loops on every box's core, a floor of 32 carried 33,000 and 35,000 a second, 128 carried 38,000, and 8,192, which holds nothing back, 18,500 twice.

With such loops on one box, under 500,000 a second, that box had handed all 8 of its shards away after 2 s. The longest wait was 1.8 s, and under 150 ms from then on.
In another run, on cores that were all starved, none had room, nothing moved, and waits reached 18 s.

## What failed, and wrong guesses

- **The allowance applied before the upgrade too.** A primary must then refuse what it would hold, and with an allowance of one, 7 of 1,200 seeds waited for over 5 s among gaps and retries. It now refuses only where 0.5.1 did.
- **Light inputs stopped at the old bounds on lag.** With only two executing backups, both were often half a second behind, which is the likely reason that a command waited 2.3 s for its acknowledgement. Four now pass in every 25 ms.
- **The allowance grew only while the delay was under half of its limit.** A node whose usual delay lay above that would never have won back a cut. This was found by reading.
- **A box that had shed its shards looked well at once,** since replaying costs less than leading, and was handed one back. It now says for 5 s that it has no room.
- The first runs seemed to show a collapse. The load generator ran at a low priority, and other work had starved it.

Three stories counted refusals to show that inputs were pushed back, and now count inputs that wait. Two of them send more inputs than before, since a light client is meant to pass.

The scenario `overload` failed because disk use rose by 29% between its last two thirds. It counted the files that are kept for replays, which grow by design. Those are now held to their own bound.

## The gateway's own cost

At 126,000 inputs and 13,500 consoles' records a second, five gateways took 0.34 cores, in one run. The kernel had 39% of that, mostly one `send` for each record. That leaves about 1.5 µs for an input, and its profile is flat:
checking the message 8%, the table of series 4%, taking the answers apart 4%, and nothing else over 3%. The new path has no hash lookup for the link's bytes, but no gain could be shown on so busy a machine.

## Left open

- Messages are never held back for a slow receiver until they are a second old. So boxes with room keep taking inputs whose messages queue at a box with none, which is most of a command's wait.
- A primary weighs gateways equally, whatever their numbers of connections.
- A `Client` sends its own backlog oldest first, so a command that shares one with a flood waits behind it.
