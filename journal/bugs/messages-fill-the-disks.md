# Messages filled the disks

**Found by** a model reading [the fix for timers](timers-fill-the-disks.md). Two processes that pass a message back and forth need no input and no timer, so they went on writing into the reserve.

**Fix.** From protocol 10 on, a shard whose disks are full handles 4 MiB more of messages, each counted as 4 KiB more than it has. That lets most work end that has begun. It then puts each further message off, as it would for a deploy, and the receiver presses its senders.

To leave the messages with their senders would write less. But backups, splits and roll calls need the channels, and messages within a group use none.

**Cost.** Messages to such a shard wait for as long as its disks are full, and their senders take no inputs meanwhile. They used to go on.

**Spares.** Kills freed no room on a spare, since its next checkpoint was an increment. A copy that has shrunk now gives it a whole one.

**Tests.** `OneProcess.EndlessMessagesWaitWhileEveryDiskIsFull` and `FullDisk.OfASpareGetsRoomFromKills`.
