# Open: after an outage of an operator's etcd, four boxes wait for a dead one

- **Found by** a model testing [the cure for a restored etcd](restored-etcd-forks-the-map.md), which caused it.
- **How it showed.** One of five boxes had long been down. Two more restarted while etcd was away. When etcd was back, no input was taken.
- **Cause.** Only boxes that have run without a break can vouch for etcd, and two are no majority. A founding then needs all five.
- **Tried, and undone.** In a27c0c51 and 5b598502, a box that started in the folder in which it last ran could vouch too. That ended the wait on real boxes, also during a roll.
  But a disk that comes back from an image passes for that folder. Suppose that the dead box had returned behind a cut, made a later map with the two others, and died again. If etcd and those two disks then went back, that confirmed map was lost.
  That is far less likely than the wait. Still, a map must survive two disks whatever etcd holds, and the wait ends when the box returns or is named to `tandem recover`.
- **Test.** `KnownBugOperatorsEtcd.*`.
