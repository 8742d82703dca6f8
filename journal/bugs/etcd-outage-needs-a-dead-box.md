# Open: after an outage of an operator's etcd, four boxes wait for a dead one

- **Found by** a model testing [the cure for a restored etcd](restored-etcd-forks-the-map.md), which caused it.
- **How it showed.** One of five boxes had long been down. Two more restarted while etcd was away. When etcd was back, no input was taken.
- **Cause.** Only boxes that have run without a break can vouch for etcd, and two are no majority. A founding then needs all five.
- **Tried, and undone.** In a27c0c51 and 5b598502, a box that started in the folder in which it last ran could vouch too. That ended the wait on real boxes, also during a roll.
  But a disk that comes back from an image passes for that folder. Suppose that the dead box had returned behind a cut, made a later map with the two others, and died again. If etcd and those two disks then went back, that confirmed map was lost.
  That is far less likely than the wait. Still, a map must survive two disks whatever etcd holds, and the wait ends when the box returns or is named to `tandem recover`.
- **No fix exists.** Call the boxes A to E. In three histories E is down, and then A and B stop hearing C, D and etcd.
  1. C and D restart, and etcd returns. E stays dead. The four should go on.
  2. A and B have died, and E returns. Only two boxes are failing, so C, D and E must go on, and confirm a map.
  3. As in 2, but A and B were only cut off. C, D and E cannot tell, so they confirm that map. Then E dies, C and D restart from images, and etcd returns from a backup.

  At the end of 1 and of 3, A and B have seen the same, and C, D and etcd hold the same bytes. If they go on in 1 they do so in 3, and lose a map that only E has.
  So one of three promises must go: this one, bearing two deaths, or that a map outlasts two disks and a restored etcd. 0.6.0 gave up the last, and lost inputs. This one costs only time.
  If C and D restart one after the other, 3 still fits, provided that each takes E's map in its last moment. Ruling that out would need a bound on the age of every acknowledgement that is counted, in the logs too.
- **Tests.** `KnownBugOperatorsEtcd.*` is history 1, and `RestorableEtcd.AMapFromBehindACutOutlastsItsBackupAndTwoOldDisks` is history 3. When restarted boxes were allowed to vouch, the first passed and the second lost its revocation.
