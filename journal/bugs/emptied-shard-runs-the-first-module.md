# A shard that a recovery emptied ran the first module, and fed no consumer

- **Found by** models testing backups and the operator's tools.
- **How it showed.** After `tandem recover` the status was healthy, but replaced code handled new inputs on one shard. A consumer kept 78 of 90 new records, and every backup failed with "a deploy is under way".
- **Cause.** Each shard keeps its own copy of the module, the consumers and the tables, and nothing gave them back to one that had lost them. A backup wanted every shard to have run the same list of modules.
- **Fix.** From protocol 8 on, the map lists such a shard as set back, and its primary takes no input and no message. A gateway (`dispatch/reviver.hpp`) takes it through each deploy that it has missed, so that no state passes a hook by. It then copies the tables and consumers from a sound shard, and takes the shard off the list. A backup compares only the running module, so it also works in a cluster that 0.5.0 recovered.
- **Test.** `EmptiedShard.*`, and `CutTaker.BacksUpShardsThatRunOneModuleThoughOneHasMissedAnEarlierOne`.

The first try still lost the consumer when four of five boxes were gone. Shards are then set back one after another, and the gateway could take for sound one that was emptied while it was being asked. It now starts again if the list has changed (`Reviver.*`).

The map does not keep what an ended deploy was allowed to drop. So a state that was kept from before such a deploy parks, and is not cut down. Timers that the shard has kept do fire while it catches up.
