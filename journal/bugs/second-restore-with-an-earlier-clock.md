# Plain ids fell if a second restore had an earlier clock than the first

**What was open is closed in protocol 11** by `tandem branch --ids-above` ([branches](../branches.md)).

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** The first restored cluster's clocks were fast. After another restore of that backup the ids were lower, so devices dropped its commands as repeats.
- **Cause.** A restore's [offset](../plain-ids.md) is its clock, which was all that two restores shared.
- **Fix.** They also share the backup's place. Each restore leaves an empty file `restored/OFFSET` there. One whose cluster's clock is not past that has each shard begin 2^40 above it.
  Raising the cluster's clock instead would need no new item, but would fire timers early.
- **Cost.** A restore writes to the place, if it may, and there is a new item from protocol 10 on.
- **Still open: the place is read-only, or is a copy from before the first restore.** The second restore then has the same bytes as the first had, and an earlier clock. It is just what the first would be had they come in the other order, so no rule can put it above the other in both orders.
- **Test.** `Restore.GivesPlainIdsAboveThoseOfAnEarlierOneWhoseClockWasAhead`. `TwoRestores.*` has the rest.
