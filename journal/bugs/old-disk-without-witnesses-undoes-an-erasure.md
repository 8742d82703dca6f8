# An old disk whose witnesses were lost undid an erasure

- **Found by** a model testing [the ledger of erasures](erasure-older-than-the-maps-list.md).
- **How it showed.** Two of a lone shard's three members were lost, and the third started from a copy of its folder. After `tandem recover` the cluster was healthy, and the erased process ran.
- **Cause.** Only the lost boxes could have called that disk old. So the shard counted two bad disks, was never set back, and repeated nothing.
- **Fix.** The map has the position of each shard's latest erasure, which was committed. Once members are named as gone, no claim wins with a log that ends before it, unless the shard has forked since.
- **Wrong at first.** Only a claim that splices disks was checked, and this one won with its own log.
  The rule then held without a recovery too, and stopped two simulated tests whose erasures lie beyond every log. So it was kept to shards for which a loss has been accepted.
- **Cost.** Such a shard is now set back, so its readers get a reset.
- **Test.** `Erasures.OutlastARecoveryFromAnOldDiskThatNoWitnessKnowsForOne`.
