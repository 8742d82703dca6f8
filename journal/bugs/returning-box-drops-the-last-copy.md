# A replaced box that returned deleted the last copy of a shard

- **Found by** a model testing recoveries.
- **How it showed.** Of seven boxes with no spares, two died and were replaced in their shards, and four more were then lost. The first two were started with their disks, and `tandem recover` left 26 of 100 processes.
- **Cause.** The map forgot a former member as soon as its shard was full again. A recovery then had no reason to ask that box, and its lane dropped the files of each shard that the map did not give it.
- **Fix.** A box stays a former member for as long as it is down. It so keeps its files, a recovery waits for it while no other copy is left, and it is taken back with them. All that was already so in a cluster of five boxes with two spares, whose shards can never be filled again.
- **A wrong guess.** The first account had the lane keep such files by itself until it heard from a primary. That would have saved nothing: a lane gets its first map only after the recovery, and no claim would have asked for the files.
- **Cost.** In a larger cluster, a box that is down for good now has the effects that it had among five, until it is removed. A recovery of one of its shards waits for it unless it is named, and it counts towards the 4,096 erasures that may wait for absent boxes. A primary keeps no log for it once it is replaced (`lacks_a_former_member`).
- **Tests.** `LastCopy.IsKeptByReplacedBoxesThatReturnWhileNoMemberLives` and `EitherWay.ARecoveryGoesOnFromTheCopyOfABoxThatWasReplaced`.
