# A consumer missed the records of a shard that a recovery had emptied

**Found by** a model testing the operator's tools. A cluster that had once been restored lost every disk of a shard, and `recover` started that shard empty.
20 of 40 records that were made afterwards never reached a consumer's reader, who had been away and got no `gap`.

**Cause.** A stamp's high bits count the restores behind it. The emptied shard had lost that count, so the consumer that the reviver gave it stamped its records below the reader's position.
Any read lifts a shard's stamps to the others', which hid this whenever a reader was connected.

**Fix.** Before the shard runs again, the reviver reads each consumer's latest stamp where it took the consumer from, and lifts the shard to it, as a reader would. That needs no new request, so it works before `tandem upgrade` too.

**Not needed.** The shard's era lacks the count as well. A process's reader is rightly reset for that. A consumer that is made later gives out no position above a shard's stamps until it has lifted them.

**Test.** `Reviver.GivesAConsumerItsStampsBeforeTheShardRunsAgain`. **Cost.** Two more calls for each consumer in a recovery.
