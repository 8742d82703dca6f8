# A reader that resumed past its backlog could still hold up the feeders

- **Found by** a model testing [the prompt](reader-past-a-full-backlog.md).
- **How it showed.** A reader died between storing and acknowledging, and resumed. Inputs kept getting 429 if it read a part whose processes were quiet, if a split then took the backlog over its quota, or if its stream was open before `tandem upgrade`.
- **Cause.** A prompt lets only that part's processes go, while a shard let records go only in order. And a prompt came only when a stream opened.
- **Fix.** From protocol 10 on, a full backlog is *sifted*: each acknowledgement, and one read in 50 ms, takes out of four blocks what parts have acknowledged. A whole pass would stop a large shard for seconds.
  A gateway repeats a resumed stream's opening question every 2 s, until the stream has had a record. Only the gateway knows that, and a timer in the shard would also have prompted readers that are merely slow to acknowledge.
- **What failed.** The first sifting spared the records that a stream of the whole lacked. A stream that had closed then kept the consumer full for its lease. Now such a stream is forgotten, and learns of its loss as after a lease.
- **Cost.** A quiet stream that has resumed adds an entry every 2 s to its 20. A full backlog with parts costs its shard the reading of up to 5 MiB a second, and of 256 KiB for each acknowledgement.
- **A quiet part whose own records fill a share** has [its own entry](quiet-part-fills-the-quota.md).
- **Test.** `ConsumerStreams.AQuietPartThatResumesPastItsRecordsHoldsUpNoOther`, `ConsumerStreams.OneOfTheWholeThatLags*`, `Sifting.*`, `BacklogOfTwoShards.SaysAgainWhereItResumedUntilItGetsARecord`.
