# An operator's etcd that returned from a backup made an old map win

- **Found by** a model testing an operator's etcd.
- **How it showed.** Two of five boxes died, and a token was revoked or shards split. After a blackout that cost a third box its disk, etcd was restored to a backup from before the two deaths.
  Those three boxes started first, and went on from the old map, which won once its version was higher. The revoked token worked for good, and after a split 7 of 100 accounts lacked an acknowledged input. The status was healthy.
- **Cause.** A box took that etcd for current unless its version was lower than the box's own. A box as old as the backup sees no difference, and an empty disk counted towards the majority.
- **Fix.** A box swaps only while it trusts that etcd (`io/etcd/site_trust.hpp`). Trust lasts while its readings have no gap of 2.5 s and never go back. It begins with a founding, with the word of a box that has it,
  or with most boxes still running under the incarnations that the map names. After a blackout none of these holds, so the boxes found etcd anew, and that asks every box which may have a later map.
- **Rejected.** Asking for that majority before every swap is simpler. But with two boxes dead, one restart would then end all failovers, which an operator's etcd had borne.
  A box that cannot reach etcd used to say that etcd is fine, so that nobody would found in vain. That would now have kept a whole cluster from starting, so it passes the founder's turn on instead.
- **Cost.** After a blackout, a cluster with an operator's etcd waits for the same boxes as one with Tandem's own. A box that never returns needs `tandem recover`. The same holds unless most boxes run without a break while that etcd is away.
  A model testing this fix met that with one box long dead and two restarts. Counting the two restarted boxes as witnesses is unsafe: they and the third may have made a later map behind a cut, and two disks may forget. `KnownBugOperatorsEtcd` shows the wait.
  The rule protects only once every box has this program, since one of 0.6.0 vouches for any etcd.
- **Tests.** `RestorableEtcd.*`.
