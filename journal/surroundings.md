# What a failover must not depend on

Each of these stopped or delayed a cluster of 0.4.0 whose own boxes were sound.

## A log that nobody reads

A full pipe blocked the thread that logged, which was often the one about to propose a map.

| Option (all reasoned) | Verdict |
|---|---|
| Make the descriptor non-blocking | The flag is shared with the operator's shell, a stuck file still blocks, and nodes' drops go uncounted |
| The logging library's asynchronous mode | Covers the host's lines, but not its nodes' |
| A relay in a process of its own | Keeps every last word, but is one more process to supervise |
| **A relay on two threads, behind a pipe that nodes inherit** | Chosen. One thread always reads, and the other may block |

A host that is about to stop waits a second for its last line. Its own standard error is left alone, for the reports of a crash.

## A silent name server

Every call looked its peer's name up first, on one thread. Now names are looked up when they become known, and again after a call fails, and a
call uses the last answer. A box that starts during the outage learns its peers' addresses from their calls. It cannot learn its own, so it
stops and says so, unless `listen` gives one. Storing the answers on disk would cover that too, for one more file format.

## A firewall that forgets

Keepalives every 10 s keep an idle link remembered. If it is forgotten anyway, it is [a stuck link](links.md#after-a-partition) like any other.
With every connection forgotten as a box died, the longest wait was 8.76 s for 0.4.0 and 1.08 s after this change, one run each.

## An edited configuration

`shards` in the file and in the map were both read, by different parts. Ignoring the file would have hidden the mistake, so a host compares the
two at its start, or when its first map arrives, and refuses by name.
