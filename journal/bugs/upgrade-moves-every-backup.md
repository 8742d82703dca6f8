# The upgrade from 0.7.0 would have moved a member of every shard

- **Found by** a model testing upgrades, before the release.
- **How it showed.** A cluster with zones that 0.7.0 had founded got `tandem upgrade`. When its coordinator next restarted, all 24 shards changed an executing member.
- **Cause.** Placement keeps 0.6.1's order of backups in clusters that 0.6.1 founded, and told those by `upgraded_in` not being zero. That field was meant for the command, and any upgrade set it.
- **Fix.** Only the upgrade from protocol 10 sets that field. Later ones set another, in the map's tail of protocol 12.
- **Cost.** A few bytes of the map.

**Test.** `ThreeZones.KeepTheirMembersThroughAnUpgrade`.
