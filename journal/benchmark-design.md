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
by giving each thread the share of the rate that its meters' weights add up to. A busy thread works in 2 ms ticks and ignores
its sockets between them; that delay is counted against the cluster.

At 500,000 readings and 50,000 console records a second, over 12,000 streams and 25 boxes, it took 1.5 cores on a machine
that was otherwise full (29 of 32 cores busy). Over half was in its own code, nearly all of it cache misses.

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
- A stuck disk is a frozen file system on a loop device. A cgroup throttle needs different code for the two cgroup versions,
  and slows a disk rather than stop it (reasoned).
- Repair is timed by polling `/v1/map`. `/v1/status` waits up to a third of a second for the dead box.

## The relay

The systems that it is compared with hand each input's tag back to the client. Here that would be a replicated, retained
record for each input, a fourth unit of work that is not counted. A substation emits one record for 32 updates instead, and
the window closes on those. Its waits are therefore a sample.
