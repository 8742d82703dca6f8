# What the benchmark measures, and how

## Knowing what must arrive

A wait that never ends leaves no sample, so the client has to know which readings yield a decision. Had the substation
decided on every 40th reading to reach it, the client could have known only how many. So the *meter* closes a demand period
at every 40th of its own readings, which the client can count too. Each decision is then matched to its reading, and a
missing one fails the run by name.

The final check asks each process for a ledger of seven numbers. Reading the states would move 4.8 GB at full size. For
the same reason the state is filled by a message that makes the process generate its own history.

## The generator

Each thread owns whole substations, with their meters, consoles and devices, so the checks share nothing. Zipf's law is kept
by giving each thread the share of the rate that its meters' weights add up to. A busy thread sends in 2 ms ticks and looks at
its consoles every 0.5 ms; those delays are counted against the cluster. Waiting on the sockets instead would have each
gateway wake it for each record (reasoned).

At 500,000 readings and 50,000 console records a second, over 12,000 streams and 25 boxes, it took 1.5 cores on a machine
that was otherwise full (29 of 32 cores busy). Over half was in its own code, nearly all of it cache misses.

With huge pages, and after the changes below, it takes 1.3 cores, and 2.1 at 5 million messages a second.

## Where clients attach

Any gateway serves any process, so a reading makes one hop before its first commit and its decision one after the last.
Both can be saved by a client that knows the placement. Each row is one run of 4 s at full size with 1 KiB states, at `4692c69`
with the experiment patched in.

| Design | p50, p99 in ms | Cores | Generator's cores |
|---|---|---|---|
| Inputs and consoles on any box | 50, 76 | 18.9 | 1.6 |
| **Each console on its substation's primary box** | 47, 72 | 18.6 | 1.5 |
| Inputs sent to their primary's box as well, and taken at the start of the beat | 53, 86 | 19.6 | 2.2 |
| The same from two generator threads, not four | 47, 76 | 19.0 | 1.6 |

**Wrong guess:** that direct inputs would gain the most. Every client thread then talks to every box, so there are four
times the packets and gateway wake-ups, while the hop that they save shares packets that lanes send anyway. It was
dropped, and the C++ client still needs one connection and no map. A console has its own connection either way, so for it the
gain is free: four readers share one subscription, too. The placement is public, and `--no-near-consoles` gives the old way.

A dead box's consoles first went to its backups, as the coming primaries. Those turned out to be just two boxes, and over
TLS the last console had its new stream after 1.13 s, with the new map there at 0.20. They now go to all boxes, a few at a
time, and come home after the rejoin. With a cheaper handshake ([client interfaces](client-interfaces.md)) that made 0.52 s.
What remains is probably the generator, where one thread does 120 handshakes beside its load. Without TLS they move in
0.16 to 0.20 s.

## Long runs

Generators used to keep a histogram for every 100 ms, from zero up, and the steady figures came only from before the first
fault. They now hand their slots to one timeline every 20 ms, and a histogram keeps only the bins in use, which makes about
10 MB in half an hour (reasoned). So each kill's figures can be printed as it ends, and survive a run that fails later.

A promotion is timed by opening a reader on each shard that the box led: its starting position needs a commit but, unlike
an acknowledgement, no repair. Inferring it from the records would not do, since a quiet shard is on the path of only about
ten a second. One kill of the busiest box at full size with full states: the input client left at 148 ms, the map changed at
155, the consoles had moved at 196, the last shard committed at 229, and the longest wait was 291 ms.

## Noticing a dead gateway

| Option | Verdict |
|---|---|
| A keepalive every 50 ms on each stream | Reasoned. 240,000 writes a second, five times the records |
| One watched stream for each box | Reasoned. Its `alive` events stop when the *primary* dies, so consoles would flee healthy boxes |
| **One idle binary connection for each box and thread** | Chosen. Its heartbeat depends on that box alone |

The first version attached consoles to whichever boxes had answered so far. With TLS the handshakes end at different times,
and in the runs with a cut the harmed box had no console at all, which made the fault look easier. The count of console moves
gave it away. Consoles now wait until every box has been tried.

## Faults

- A killed box stays frozen until the repair is over and 2 s have passed, since its resets would help slow clients.
- Packets are dropped where they arrive. A rule on the sender's side makes its own kernel report the drop.
- The network namespaces have no names and are held by descriptors, so no crash leaves one behind.
- Runs in namespaces used 29 cores before any fault, which was put down to the namespaces and TLS. **Wrong:** a profile
  showed lanes in the kernel. Boxes with addresses of their own were each given the four lanes of a whole machine, so there
  were sixteen times the links. With one lane, as on loopback, it is 14 to 17.
- A stuck disk is a frozen file system on a loop device. A cgroup throttle needs different code for the two cgroup versions,
  and slows a disk rather than stop it (reasoned).
- Repair is timed by polling `/v1/map`. `/v1/status` waits up to a third of a second for the dead box.

## The relay

The systems that it is compared with hand each input's tag back to the client. Here that would be a replicated, retained
record for each input, a fourth unit of work that is not counted. A substation emits one record for 32 updates instead, and
the window closes on those. Its waits are therefore a sample.
