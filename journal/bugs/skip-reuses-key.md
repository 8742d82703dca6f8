# A skip let a new call take a paid one's key

**Found by** a model reading the runtime. An event paid a bill, failed only on replay, and was skipped. An equal bill then got the first one's key, and so its receipt, and was not paid.

**Cause.** The key of an unnamed call follows from a count in the process's record. The replay parked before the call, so the count went back.

**Fix.** From protocol 10 on, the transcript has the count that each such call drew. A copy that has not drawn it puts it into the mail as a *note*, right behind the event.
The note raises the count when its turn comes, or when a kill drops the mail. An event that runs again first draws its own count, and so keeps its key.
Salting the keys after a skip would make the later events pay twice. A list beside the earlier runs would have needed its own way through splits and backups, which mail already has.

**Cost.** About 15 bytes of log for each unnamed call. A note counts as a piece of mail in `inspect`.

**Test.** The suite `KeysAfterAFailedReplay`.
