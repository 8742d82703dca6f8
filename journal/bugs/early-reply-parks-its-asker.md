# A reply from a shard that had not switched parked its asker

**Found by** a model testing the fixes to deploys.

**How it showed.** A deploy made desks ask for a reply that only clients had got, and renamed its field. With two lossy boxes, 2 to 8 desks parked, once in 2 to 40 deploys.

**Cause.** Such a reply leaves in its old form, and the check compares only the messages that the earlier type accepted.

**Fix.** A gateway also compares what a type newly accepts, and all that a new type accepts, with the running module's message of that name. A loss needs a hook or `--drop`.
The same mistake was in the replying shard, which knew a reply only by its name. From protocol 10 on it also lets one go that the prepared module's asker has a hook for.

Holding every such question until its shard has switched was not tried, since one stopped shard would then stop processes on all others.

A reply with a new name and no hook still parked the process that replied early, since no description says which question gets which reply. But the failure itself says so.
From protocol 10 on, a prepared shard does not park a process that fails on another shard's message. The event waits for the switch, and runs again under the new module.

**Cost.** A handler that fails under both modules fails twice before it parks.

**Test.** `Precautions.AReplyThatOnlyClientsGotMustFitAProcessThatNowTakesIt` and `RepliesAcrossASwitch.*`.
