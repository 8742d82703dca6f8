# A reader with an id of the cluster's twin skips a backlog

**Closed in protocol 11** by [branches](../branches.md). The rest is about protocol 10.

- **Found by** a model testing [the fix for foreign ids](foreign-id-skips-a-restored-backlog.md). It is open, and 0.6.0 has it too.
- **How it shows.** A cluster moves to copies of its folders, and takes five records. The old folders then stand in for a while, and the reader reads there. Back in the moved cluster, or in a restore of its backup, that reader gets `reset` and none of the five. Its next acknowledgement deletes them.
- **Cause.** The old folders never learn of the move, so their ids look like those from before it. `standing_of` takes those for an ancestor's, which lets readers keep their place through a move.
- **Open.** No fix was built. One would keep the time of each start from copies, in the map and in backups, and believe an earlier history's id only up to then.
- **Rejected, by reasoning.** Believing no id from before a move would give every reader its unacknowledged records twice after each move, which is far more common.
- **Test.** `Twins.SkipNoRecordForAnIdOfTheFoldersThatTheyWereCopiedFrom`.
