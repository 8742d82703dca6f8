# An input got an answer that was meant for a gateway's earlier run

- **Found by** a model checking the promises.
- **How it showed.** An input was queued, its process parked, and its gateway's box restarted. At the resume the shard pushed the answer to the old call's id, which an open call of the new run had. That input was acknowledged, with another process's reply, and never applied.
  The model restarted the box until a run began just below the old id.
- **Cause.** An answer names its call by the id alone, and a run began at one of only 2^31 numbers, to keep ids short in the log. Mail was only the newest way for an id to outlive its run. Subscriptions, the checks of a deploy, a batch's id and entries that commit after an outage all do that.
  Ids are consecutive, so with 100,000 calls open in each of two runs they would meet in about one restart of 10,000, and then by the thousand.
- **Fix.** A run begins at one of 2^52 numbers, so that chance is about 4 in 10^11. No frame or format changes.
- **Cost.** An id takes eight bytes in place of five, where the compact form does not leave them out. One pair of runs of the national load, with 200,000 processes on six boxes of one machine, sent 459 bytes for an event before and 452 after. The frames of requests, inputs and answers went from 25 bytes to 27.

| Not chosen | Why |
|---|---|
| Forget the callers when a process parks, or after some seconds | It closes one way, and leaves the others |
| Go on from the last run's ids, which a disk keeps | A disk that goes back would repeat exactly the ids that are in use |
| Begin at the clock's time | Clocks go back too, and the ids would be as long |

**Test.** `EarlierRuns.*`.
