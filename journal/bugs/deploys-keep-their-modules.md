# Open: every module that was ever deployed stays

**Found by** a model testing long runs. Over 300 deploys, a box's two nodes grew from 3 to 101 MiB, its host from 58 to 72 MiB, and its modules on disk from 1 to 201 MiB.
Each deploy also costs every node an open file and five mappings, and each backup has every module. Over 40 kills and returns the same box levelled off.

**Cause.** A message, a timer or a kept record may be of any earlier module, and nothing counts those. So `Programs` unloads nothing, and the map and the shards list every module.

**Options.** Neither has been built.

- To drop a whole `Program` is unsafe. Resting processes, cuts and tables point to its types, and nothing counts those pointers.
- To unload only its code looks possible, since only `Instance` and `Module` call that, and `Instance` could count its objects. But a resting process would then load its module within an event, whose time limit would count that against the handler.
  It would not shrink the disk or the backups either.

A node that is restarted loads only the modules that it needs.

**Test.** `KnownBugManyDeploys.*`.
