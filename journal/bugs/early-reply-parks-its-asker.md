# Open: a reply from a shard that has not switched can park its asker

**Found by** a model testing the fixes to deploys.

**How it showed.** A deploy made desks ask for a reply that only clients had got, and renamed its field. With two lossy boxes, 2 to 8 desks parked, once in 2 to 40 deploys.

**Cause.** Such a reply leaves in its old form, and the check compares only the messages that the earlier type accepted.

**Fix.** None yet. The check must also compare what a type newly accepts with the running module's message of that name.

**Test.** `KnownBugEarlyReply.*`.
