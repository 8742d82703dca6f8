# After an outage of an operator's etcd, four boxes waited for a dead one

- **Found by** a model testing [the cure for a restored etcd](restored-etcd-forks-the-map.md), which caused it.
- **How it showed.** One of five boxes had long been down. Two more restarted while etcd was away. When etcd was back, no input was taken.
- **Cause.** Only boxes that had run without a break could vouch for etcd, and two are no majority. A founding then needed all five.
- **Fix.** A box that starts in the folder that it last ran in says so (`KeptItsDisk`). Etcd is trusted if some box has run without a break, every serving box has answered, and a later map's majority would include two of those that vouch.
- **Wrong at first.** This was rejected as unsafe, since two disks may forget. But etcd holds every map too, so it is one of the two that must forget.
- **Cost.** A later map is missed if the dead box returned behind a cut, made it with the two others and died again, and then etcd and both of their disks went back in place. An empty folder never vouches, nor does a known copy.
  A folder of 0.6.0 has no stamp and does vouch: a model testing this fix met the wait again during a roll.
- **Still so.** With two of five boxes down, one restart in the outage makes the rest wait. There, etcd and a single disk would be enough to hide a later map. `KnownBugOperatorsEtcd.*` shows the wait.
- **Tests.** `RestorableEtcd.TwoRestartsInItsOutageNeedNoDeadBox` and `RestorableEtcd.RestartedBoxesWithEmptyDisksDoNotVouchForItsBackup`.
