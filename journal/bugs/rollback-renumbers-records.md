# After a rollback, a lagging box gave a new record the old module's numbers

**Found by** a model checking 0.5.1. With one disk stalled for half a second, the record `open` was read as 0 through one box and as 1 through that one.

**Cause.** A gateway held back only records of a module that it did not know. After a rollback it knows both, and numbered by its stale map.

**Fix.** A shard that runs a deployed module with enums puts a frame before each answer that has messages, with that module and its deploy's version. The gateway numbers by the latest
such word until its map has caught up. Streams, consumers and the replies to repeats all pass the one place that reads it. A scan takes the module from its cut.

A field in each kind of answer would have needed a new version of six frames. Holding the record until the map came was the first idea, but the gateway has the description already, and need not wait for its disk.

**Tests.** `Catalog.NumbersEnumeratorsByAShardsWordWhileItsMapIsBehind`, `ChangedState.AnAnswerWithAMessageNamesTheModuleThatNumbersIt`.
