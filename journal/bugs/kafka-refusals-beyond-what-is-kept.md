# `kafka in` only logs waiting records whose refusals pass 16 MiB

- **Found by** a model testing the bridge. It is open.
- **How it shows.** 6,000 records wait at a parked process, which after `resume` refuses each with a reason of 4 kB. About 1,050 of them are not in `--refused-to`. Their offsets are logged, and the position passes them.
- **Cause.** The process runs its whole mail before the bridge has asked, and the cluster keeps 16 MiB of its refusals. For the older ones it says `perhaps_refused`. It says the same after an erasure, so the bridge makes no copy.
- **What was weighed,** by reasoning alone.
  - To copy on every such answer would copy erased records.
  - An erasure forgets all answers, so a later record's kept refusal could vouch for the forgotten ones that waited with it. But the bridge does not know which waited: a parked process also says `parked` of an applied record.
    That record can be erased, and still be said to wait if the process's next life parks between two questions. It would then be copied.
  - To let at most 4,000 records wait at a process would keep their refusals within the limit. But one parked process would then hold up its partition, where now that takes a full mail.
- **Why it is open.** The cure is for the cluster to say that a number was erased. The shard knows that (`Producers::was_erased`), but the answer needs a new notice, which every client must learn to read.
  The same would cure [the refusal after a change of token](kafka-refusal-after-a-change-of-token.md).
- **Test.** `KnownBugKafkaRefusals.AreReportedOfWaitingRecordsWhoseReasonsAreMoreThanTheClusterKeeps`.
