# `kafka in` copied applied records of a process that was parked

- **Found by** a model testing the bridge's refusals. It came with [the position that waits for a parked process](kafka-refusal-after-parking.md), and no release had it.
- **How it showed.** A parked process was erased while another kept the position back, and the bridge restarted. All 201 records of the erased one went to `--refused-to` as `perhaps:`, though 200 had been applied.
  A restart did the same ten minutes after a `resume --skip`, or after a refusal by a process that was itself still parked.
- **Cause.** The shard remembers a dropped input as a refusal, but the bridge counted it as applied and stored no mark. Nor did it store the mark of a process at which records waited.
- **Fix.** It notes a mark for a dropped or erased record too, and stores any mark that lies before its process's first waiting record.
- **Cost.** Each such process keeps one more producer's number, an erased one too.
- **What stays.** Only a running bridge can mark. If the cluster forgets an answer that no bridge has seen, as by an erasure while none runs, the next copies that process's records as `perhaps:`.
- **Test.** `KafkaRefusals.AreNotSuspectedOfAParkedProcessThatWasKilledOrErased` and `AndSkipsAreMarkedThoughLaterRecordsWaitAtTheirProcess`.
