# The host logs and gates; nodes only execute

**Problem.** A thousand nodes must each get their log onto three boxes. Who talks to whom?

Before any product code, a throwaway skeleton moved only the frames that replication needs, with no failover,
deduplication, TLS, snapshots or clients. It is not in this repository. We ran it again, six times for each row, on an
otherwise idle 32-core AMD EPYC virtual machine: 25 boxes of 40 nodes, a core to each box, 2.5 million entries a second,
2 ms batches. A chain is three commits long, like a reading's way to a decision.

| Wiring | Synced | Cores | p99 of a chain, ms |
|---|---|---|---|
| Nodes replicate to each other | no | 24.7 to 25.0, all it had | 1,278 to 2,346 |
| The same through a forwarding host | no | 22.0 to 24.1 | 78 to 130 |
| The host logs and gates | no | 16.6 to 20.0 | 30 to 34 |
| The host logs and gates | yes | 19.6 to 22.6 | 43 to 59 |

The order is that of the first measurements (443 to 1,051, 49 to 201, 30 to 33 and 37 to 50 ms).

**Why.** A node has a few entries for each of hundreds of peers, which is nothing to batch. A host has hundreds for each
of 24. The same holds for the disk: a sync took about 1 ms with 25 writers and 33 to 44 ms with 1,000.

**Wrong guesses.** The bare skeleton was expected to need under 10 cores; three quarters of its time goes to the kernel,
on wake-ups and small writes. Separate machines were expected to be quicker, and their tunnelled network made them five
times slower.

**A gain that we had not looked for.** Since the log and the gate never leave the host, a node's death needs no failover.
The host starts another and replays.
