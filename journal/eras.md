# A position names its history

**Problem.** An output ends at 100 and is restored to 10, from a backup or from older disks. Once it has grown past 100 again, a reader that resumes from 100
misses 90 records, and believes 90 that never happened. After older disks the cluster cannot even know that it has gone back, because that looks like any blackout.

| Option (all reasoned) | Verdict |
|---|---|
| Skip numbers at a restore | Readers rely on consecutive numbers, and older disks are not noticed |
| One identity for the cluster, changed by `restore` | Misses older disks too, and cannot say where the two histories part |
| A hash of the last record | Many outputs repeat one record for ever |
| The shard's term | A cluster on older disks uses the same terms again |
| **The time at which the term began, kept by each output that grows in it** | Chosen. Every way of going back begins a new term at a new time |

That time is an *era*. An output keeps the first record of each of its last 32, and of any earlier one in which a reader could resume without a gap. They travel with the process through a backup or a split. A reader keeps the
latest era that it has heard of. If its number lies beyond the end of that era, it goes back to that end. If the output never had the era, the reader goes back to the
end of the one before, or to its start if the reader is within it. A restore raises a count above the time, since the original may run on and begin later terms.

The gateway makes the comparison, from the list in each answer to a subscription, so the logged request is unchanged. It does so again whenever it subscribes anew,
which also resets a reader that stays connected through a `tandem recover`.

The first plan announced a new era to live subscriptions with an unasked `Subscribed`. A call that was waiting under the same id would have taken that for its
answer, and reported a gap. So each pushed record has one more byte, which is zero unless it begins an era. An output takes 40 bytes more.

**Where it ends.** Programs written for 0.4.0 parse an `id` as a number, so it stays one unless the reader asks for eras. A plain number was thought to be beyond help, but [it is not](plain-ids.md).
