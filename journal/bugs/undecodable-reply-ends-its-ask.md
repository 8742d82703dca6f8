# A reply that could not be decoded ended its ask on one copy

**Found by** a model testing the runtime. An asker parked on a reply that its `SavedAs::load` refused. After a resume the handler's record was lost and the copies differed.
After a skip the timeout never came.

**Cause.** The primary ended the ask, and charged the process's slice, before it looked whether the handler had run. The backups followed the logged failure and did neither.

**Fix.** Both now happen in one step, after a handler that ran. That needs no new protocol, since the primary now does what replays always did. A message that a deploy
may discard logs no failure, so there the old order stays until protocol 10.

**Test.** `UndecodableReply.LeavesItsAskOpen`.
