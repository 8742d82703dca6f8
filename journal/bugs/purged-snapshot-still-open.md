# A deleted snapshot was still open when its erasure had ended

- **Found by** a model [checking cold processes](../checking-cold-processes.md), twice, in a run that rolled from 0.5.1.
- **Cause.** The scrubber of that time kept a snapshot open while it read it at 2 MiB/s. Commit 3fe356dd ended that two hours after the run, unaware of it. That this caused those two sightings is inferred.
  Two smaller gaps were left. The scrubber has the file open during each read, which a slow disk or a busy machine prolongs. And the unnamed sorted copy of a retired segment is closed by the journal's reader, for which the purge did not wait.
- **Fix.** A purge ends only once the scrubber has rested after the last removal, and the reader has done its earlier jobs.
- **Rejected.** Queuing behind the scrubber's whole check would add a minute for a snapshot of 128 MiB.
- **Cost.** An erasure can wait for one read of the scrubber, and for a search of the journal that is under way.
- **Tests.** `ScrubberTest.APurgeWaitsForASlowReadOfTheSnapshotThatItRemoves`, beside the earlier `ASnapshotThatAPurgeHasRemovedIsNotKeptOpen`.
