# A consumer's reader skipped records that a narrower part had acknowledged, and was not told

- **Found by** a model testing clients and consumers.
- **How it showed.** A reader of part 0/2, or of the whole, resumed from its id after another had acknowledged part 0/4. 26 processes went from record 1 to record 3, with no `gap`.
- **Cause.** Shards drop records by each process's own part, but told a stream only the least acknowledgement of the parts that it covers.
- **Fix.** From protocol 10 on they tell the furthest too. A reader that resumes behind that gets `gap`, and goes on from its own id, since starting at the furthest would skip the other parts' records.
  An open stream of a part ends with `refused` if the furthest moves past it, and so does one of the whole whose lease has run out.
- **What was rejected.** Keeping the highest position that has really been dropped. Shards drop in order, so a record that was acknowledged before a stream opened can go after that. The stream would then end in the ordinary course of going from four parts to two.
- **Cost.** As with any acknowledgement, `gap` can come though no record lay in between.
- **Test.** `Consumers.TellAReaderThatResumesBehindANarrowerPartAndStillGiveItTheRest`, and `ConsumerStreams.OneWhoseLeaseRanOutLearnsWhatAPartHasAcknowledged`.
