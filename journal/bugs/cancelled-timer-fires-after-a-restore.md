# A timer that was called off fired after a restore

A model testing backups took a cut while many timers were due, restored it, and told the held cluster to cancel every invoice. `tandem release` then paid 836 of the 836 that had been shown as unpaid.

**Cause.** A due timer for which the shard had no time moved into its process's mail, and went into the backup so. A held input joins the mail behind it, and settling holds back only the timers that have not yet moved.

**A first fix, which was replaced.** Such mail kept its timer's id, and a restore made it the process's earliest timer again. That cured only a restore, while `ctx.cancel` still missed such a timer in a running cluster.

**Fix.** From protocol 12, [a due timer stays a timer](events-starve-each-other.md) until its handler runs, so there is nothing to put back.

**Test.** `Restore.LetsAHeldInputCancelATimerThatWaitedForItsTurnAtTheCut`.

**What is left.** A backup from before the upgrade has such timers as plain mail, with no id (`KnownBugSpentTimers.*`). Nothing in it tells them from messages that the process sent to itself.

## A second find

If `tandem recover` emptied a shard of a held cluster, the same restore was refused, because the recovery had given the shard the cluster's tables and so it counted as used. Tables no longer count in a shard that is held again (`RestoreAfterARecovery.*`).

Consumers still do (`KnownBugRestoreAfterARecovery.*`). Nobody has checked that a backup's consumers load correctly over those that a recovery has copied.

## A third find

This one is open. Of seven boxes, two die, the shards split, four more die, the first two return, and `tandem recover` names the four. Until `tandem release`, queries time out, and exports and backups say that a shard is not serving. The likely cause, from reading the code, is that a parent that was set back hands over to its child again, and a held cluster takes no such letter. So the parent never finishes, and refuses every cut.
