# `kafka in` only logs the refusal of a record that waited while its token changed

- **Found by** a model testing the bridge's refusals. It is open, and 0.6.0 loses that refusal too.
- **How it shows.** The bridge restarts with a token of another name while a record waits at a parked process. The handler refuses it after `resume`. Its offset is logged, and it is not in `--refused-to`.
- **Cause.** Another caller is told only `perhaps_refused`. The bridge takes that for an erasure, after which it may make no copy.
- **Why it is open.** The two answers are the same, so a copy on that answer would bring back the copies of erased records.
- **Test.** `KnownBugKafkaRefusals.AreReportedOfRecordsThatWaitedWhileTheBridgeGotAnotherToken`.
