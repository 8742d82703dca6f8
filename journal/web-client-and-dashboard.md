# The TypeScript client and the dashboard

## TypeScript without npm

Building Tandem must not need npm, yet the program embeds the page. All reasoned:

| Option | For | Against |
|---|---|---|
| Commit the bundle | No tool at all | A generated file that goes stale |
| JavaScript with JSDoc types | Served as written | Generic types are hard to read in comments, and users want declarations anyway |
| Debian's `tsc` 4.8 | Checks types too | Every build needs Node |
| **Debian's `esbuild`** | One static program | Checks no types, so lint does |

Lint alone uses npm, since Debian's ESLint 6 cannot read TypeScript. The tests use Node's own runner and drive Chromium
over its DevTools pipe, so they need no package either. One surprise: with `--platform=node`, esbuild 0.17 turned
`node:test` into `test`, which does not exist. `--external:node:*` leaves it alone.

## A refusal in the middle of a batch

A refused input uses no number, so those behind it must move down. If a copy of one went unanswered, it can still arrive
under its old number and be applied twice. A frozen box that wakes may well deliver such copies. Reasoned:

| Option | Cost |
|---|---|
| One input in flight for each process | A commit's wait for every input |
| Always renumber | Applies inputs twice |
| Give up on the process | An error that the caller can do nothing about |
| Always take a new producer | The cluster remembers one for every refusal |
| **A new producer only if a copy is unanswered** | One more producer, only when a refusal meets a failure |

The old producer's missing number is never filled, so its late copies meet a gap for ever. This assumes that what was
refused stays invalid: a deploy that makes it valid while such a copy is still on its way would let them in.

A seeded model with lost, late and reordered copies checks this. Of three bugs planted in turn, it caught always
renumbering at seed 2, and taking an overtaken line for a forgotten producer at seed 3. A scripted case caught the third,
reusing a number after giving up.

## Silence

`EventSource` cannot send a token or report a silent box, so streams use `fetch` with a deadline on each read. A request
has a deadline too, which doubles, because a gateway may rightly hold one for 10 s.

At first that was all, and the 1 s deadline, not the failover, set the pause. A shorter one cannot tell a dead box from a
slow shard, so the box itself has to be asked:

| Option | Verdict |
|---|---|
| A heartbeat stream of its own | Reasoned. Takes one of a browser's six connections for good |
| Ping a quiet box, with a fixed deadline | Reasoned. On a network slower than the deadline every box looks dead |
| **Ping a quiet box, then two others, and leave only if one of those answers first** | Needs no estimate of the round trip. A slow network or a stalled page delays all three alike |

Nothing is pinged while answers flow, and one stream on each box has keepalives quick enough to stand in for pings, so a page
whose six connections are all streams does not queue one behind them. With six boxes and about 5,000 inputs a second, the longest
wait through a freeze of the client's box was 211, 193 and 176 ms, against 1,025 ms with `heartbeatMs: Infinity`.

## What looking at the page found

The browser tests passed before anyone had seen a chart under load. The first screenshot showed two faults in the figures:

- Under steady load, throughput fell to zero about every ten seconds. Counters are refreshed once a second, but the
  uptime beside them was read on request, so two polls 0.9 s apart could see the same count. The uptime is now taken
  with the counters, and the dips are gone.
- The wait stayed under 40 ms through a failover, because only an acknowledgement recorded a wait, and a dead backup
  never sends one. The chart is therefore named for commits, not clients.

Rates are summed box by box rather than taken from the totals for each type, which lose a dead box's shards and regain
them at promotion (reasoned).

For 1,000 nodes, a square for each node in a card for each box fits one screen. For 400 boxes the cards shrink to a name.
The layout tests use a made-up status of those sizes.
