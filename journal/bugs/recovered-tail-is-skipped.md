# After `recover`, a consumer's reader skips records that only the surviving copy had

**Closed in protocol 11** by [branches](../branches.md), which repeat the tail and say so. The rest is about protocol 10.

- **Found by** a model testing the core. 0.6.0 has it too.
- **How it showed.** A primary was cut off, and logged input 2. The others went on without it, a reader got records 1 and 3 from them, and they lost their disks. `recover` went on from the old primary's copy, so a retry of input 2 was answered `duplicate`.
  The reader got `reset` and record 4. It never got record 2, and its acknowledgement deleted that.
- **Cause.** `standing_of` keeps a reader's place after a recovery. That takes the surviving log for a prefix of the history that the reader saw. Its uncommitted tail need not be, and the tail's records have stamps below the reader's id.
- **Tried.** `Forked` gave new stamps to all records after the shard's last logged reading. Unlike moving the reader back, that repeats nothing of other shards, and no earlier acknowledgement hides the records.
  It was run on five boxes, once in each case. In the second, input 2 was committed before the two boxes died, and nothing was cut off.

  | Case | The reader had | It then gets today | With new stamps |
  |---|---|---|---|
  | The others never had input 2 | 1, 3 | 4 | 1, 2, 4 |
  | They had it | 1, 2, 3 | 4 | 1, 2, 4 |

- **Why it was taken out.** It cures the first case by breaking the second, which is the usual one after a loss. A reader that stores its id would apply records twice, under new ids, and their plain ids would come again.
- **Why no rule is right in both.** If the cut comes just before or just after the others get input 2, the survivor's disk and the reader's id can be the same. An exact fix needs ids that say which terms of each shard they rest on, and which entry each of those terms began after.
- **Rejected, by reasoning.** New stamps only for what the survivor does not know to be committed: after a restart that is most of the log since its snapshot. New stamps only if the log ends in an `Outage`: a primary logs that after 5 s, and this one died after 1 s.
- **What to do.** After such a `reset`, and before any acknowledgement, read once without an id, and compare the records with those that you have.
- **Test.** `RecoveredTail.*`.
