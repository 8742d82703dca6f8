# An old timer passed by an upgrade hook

**Found by** a model testing deploys. A repeating timer from two versions back came with `restore_kw` 0, where the hook gave 500. So did one whose
hook a later deploy took out.

**Cause.** A message is converted in one step from the version that made it, and by name if no hook fits exactly.

**Fix.** The trial also converts it by way of the running module, and refuses if a hook on that way gives another result. Converting through every
module that has run was not possible: a timer does not know when it was set, and rollbacks reorder the list.

**Test.** `ChangedMessage.AnOldTimerCannotPassByAHook`.
