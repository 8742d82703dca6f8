# A follower that kept dying under new host names kept other backups out

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** Each death left a cut for a minute. After eight, every other backup was refused.
- **Cause.** A shard ends a follower's earlier cuts when that opens another, but knows it by its host's name, which a container gets anew at each start.
- **Fix.** From protocol 10 on, a backup that finds no place takes that of the cut which has been silent longest, if that is 6 s or more. A living command now renews its cut every 2 s, and not every 10.
  Knowing a follower by its `--to` alone would need no protocol, but three sites that follow into one bucket would end each other's cuts.
- **Cost.** An entry in each shard every 2 s during a backup. With eight backups at once, a ninth can end the cut of a paused command or of one of 0.6.0.
- **Test.** `Images.ThatAFollowerKeepsAbandoningUnderNewNamesLeaveRoomForOthers`.
