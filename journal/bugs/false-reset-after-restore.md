# A reader from before a backup's cut was told `reset`

A model testing the clients and connectors found it. Records 1 to 10 were backed up, and a failover and record 11 followed. A reader then stored record 5 with its era. In the restored cluster it got record 1 again, with `reset`.

**Cause.** A reader that was catching up was given the output's latest era, which the backup did not know.

**Fix.** Each record comes under its own era.

**Test.** `FeedsTest.AReaderThatCatchesUpIsToldEachRecordsOwnEra`.
