# Many readers on one connection

**Problem.** The TypeScript client opened a stream for each `follow`. A browser allows six connections to a box, so of 200 readers at most 30 got
records, with no error, and sends waited behind them for ever.

| Option | Verdict (reasoned) |
|---|---|
| HTTP/2 | Browsers speak it only over TLS, which loopback clusters lack, and the gateway would need a second HTTP stack |
| A WebSocket | Readers could be added in place, but Node 18 has no client, and a page cannot send a token in its headers |
| A stream, and a second request that adds a reader to it | That request can reach another lane's gateway, since they share the port |
| **One stream whose request lists the readers, opened again when the list changes** | Chosen. A change is then the same as a failover, and the gateway keeps nothing between requests |

Opening again costs in proportion to the readers, and that shaped the rest:

- `await follow(name)` in a loop would open the stream once for each name, which is quadratic. So the start of a new reader is asked for in a separate,
  short request, and a stream lasts at least 0.1 ms for each of its readers.
- Under constant change a stream could be replaced before any record came. It is kept until every reader has started, or for 250 ms if a shard is stopped.
- One connection has one window, so a slow reader could stop the others. Once 2 MB wait for it, the client takes it off the stream, and the cluster keeps
  its records until it has caught up.
- A name that the token does not reach fails that reader alone, with an event.

`alive` means that a record would arrive. Checking every reader 50 times a second is too dear, so each keepalive checks one, and does not pass a reader that is out of touch.
