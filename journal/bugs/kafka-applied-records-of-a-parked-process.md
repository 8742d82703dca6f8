# `kafka in` copies applied records of a process that was parked

- **Found by** a model testing the bridge's refusals. It is open, and came with [the position that waits for a parked process](kafka-refusal-after-parking.md).
- **How it shows.** A parked process is erased while another keeps the position back, and the bridge restarts. All 201 records of the erased one went to `--refused-to` as `perhaps:`, though 200 had been applied.
  A restart does the same ten minutes after a `resume --skip`, or after a refusal by a process that is itself still parked.
- **Cause.** The shard remembers a dropped input as a refusal, but the bridge counts it as applied and stores no mark. Nor does it store the mark of a process at which records wait.
- **Left to try.** Note a mark for a dropped or erased record, and store one that lies before its process's first waiting record.
- **Test.** `KnownBugKafkaRefusals.AreNotSuspectedOfAParkedProcessThatWasKilledOrErased`.
