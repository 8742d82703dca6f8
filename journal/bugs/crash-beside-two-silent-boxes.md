# Open: a crash beside two silent boxes of five ends etcd's quorum

- **Found by** the models that wrote [etcd's seats](etcd-needs-absent-boxes.md).
- **How it shows.** Two of five boxes fall silent, and within a minute a third crashes and starts again. No box can fail over or return until the two are back, or are named to `tandem recover`.
- **Cause.** A seat never restarts from its disk, and the silent seats are given up only after a minute. So two of five are left.
- **Tried.** The silent seats were given up after 4 s. `KnownBugSeats.*` then passed, and `Seats.TwoBoxesCanDieTheMomentThatOthersAreBackFromACutOfAnyLength` failed in 1 of its 120 seeds:
  two boxes died just after a cut of 48 s had healed, and etcd had no voter. That trades a wait when three boxes fail at once for one when two do, so it was taken out.
- **No fix exists.** D and E are silent. Then A and B stop hearing C.
  1. C has crashed, and returns with its disk. A, B and C should go on.
  2. A and B have died, just as D and E are back. C, D and E must go on.
  3. As in 2, but A and B were only cut off, so a map is confirmed without them. D and E fall silent again, and C returns from an image.

  A, B and C cannot tell 1 from 3, even if C keeps its seat's log, since the image has that too. If they go on, they lose the map of 3 to one old disk. A rule can only choose the moment until which it bears 2 and from which it bears 1, as the minute does.
- **Test.** `KnownBugSeats.ARestartBesideTwoSilentBoxesKeepsTheQuorum`.
