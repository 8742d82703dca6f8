# A revoked token worked at a box that lacked a module, or whose disk was stuck

- **Found by** a model testing tokens.
- **How it showed.** A box returned from a cut with no room for the module that had been deployed meanwhile. It took a revoked token for 24 s, which made 19 admin tokens there. A drained box with a stuck disk saved a revoked token's inputs for 2.9 s.
- **Cause.** The box served by its newest map, but its gateway judged tokens by the map that it routes by. That one waits for the disk and for the module.
- **Fix.** Requests, frames and open streams are judged by the newest map that the box has seen, and `Access` keeps no map of its own. Routing still waits, since a box may act on a shard only by a map that its disk has.
- **Cost.** Each read from a binary connection looks its token up again.
- **Test.** `BoxWithoutModule.JudgesTokensByItsNewestMap`.
