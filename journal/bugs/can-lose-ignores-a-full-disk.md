# The status said that two boxes could be lost while a third's disk was full

- **Found by** a model testing under stress.
- **How it showed.** One of five disks was in its reserve, and `can_lose` was 2. After two deaths all 40 clients still waited 25 s later. Among six boxes in three sites, the loss of a site cost 10.5 s.
- **Cause.** A shard takes inputs only while three running members have room, and the status counted only boxes. A dead member was also replaced only after 10 s, unless the shard could not commit.
- **Fix.** `can_lose` and `can_lose_zone` count such a box as lost. A shard that lacks room and a member asks for a joiner at once, and gets only a box with room.
  For that, a box that is short of room now tells the coordinators every second, and not only from two seconds into an outage.
- **Rejected.** The machine's free space is in the figures, but the reserve also depends on the largest snapshot. The lane's alert is exact, and boxes of 0.6.0 send it too.
- **Tests.** `StatusTest.ABoxWhoseDiskIsInItsReserveCountsAsLost` and `FullDisk.BesideTwoDeathsGetsItsShardAJoinerWithRoomAtOnce`.
