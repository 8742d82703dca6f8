# Commit on every member, with the map kept outside

This describes 0.4.0. [Another design](any-three-of-four.md) has replaced it.

**Problem.** An acknowledged input must survive the loss of any two of its three boxes at once.

| Option | Verdict (reasoned) |
|---|---|
| A Raft group of three for each shard | An entry committed on two copies dies with those two, and the lone survivor cannot elect itself. |
| Raft groups of five | Keeps the promise, at five thirds of the disk, network and replay. |
| Every member, membership decided elsewhere | Chosen. Any one complete member has all that was ever let out, so it can lead at once, with no election. |

The price: a dead *backup* stalls a shard just as a dead primary does. One box of 25 pauses 12% of the processes, not
4%, and the slowest of three disks sets each commit's pace.

Fencing needs no clock. The new primary was a member, and it stops answering the old epoch; the old primary needs that
very answer.

**Details that are easy to get wrong**

- *Cut only what differs.* A new primary knows a commit point that may be behind the true one. Our first sketch had
  backups drop everything after it and take it again, which for a moment leaves committed entries on one disk.
- *Old entries commit only behind a new one.* Recovery prefers the latest epoch that it finds. If an old entry were
  committed without an entry of the current epoch after it, an abandoned branch on a removed box could outrank it.
- *A joiner asks for its own "complete" flag*, where the first design had the primary ask. Every commit of the epoch
  has waited for the joiner's disk, so once its snapshot is saved it knows that it lacks nothing, and the map still
  refuses if the epoch has moved. That saves a frame and a round trip.
- *A shard is born in the map.* Otherwise "every disk is empty" could mean either a new shard or a lost one.
