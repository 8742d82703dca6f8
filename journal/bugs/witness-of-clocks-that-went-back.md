# A client that had seen more was let in if the clocks went back with the disks

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** Every disk and every clock went back by 20 s, as with snapshots of virtual machines. A running client was not turned away, and read the earlier state.
- **Cause.** The proof of a loss was a pause around the mark's time. These logs had not come to that time yet.
- **Fix.** A gateway doubts a mark that is over a second beyond any time that it can expect of a shard. It then asks every shard. If all have answered since the mark was shown, and none has reached its time, the entry is in no log.
  A shard whose clock is merely fast has reached that time, so no clock can cause a false verdict.
- **Cost.** A request with such a mark waits for a commit on every shard, or until the one with the fast clock answers. It gets 503 if a shard that could vouch for it is stopped.
- **Still open.** See [the other limits of witnesses](witness-after-many-pauses.md).
- **Test.** `ClientsAsWitnesses.ShowThatEveryDiskHasGoneBackTogetherWithItsClock`.
