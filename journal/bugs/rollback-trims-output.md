# A deploy discarded kept output unasked

**Found by** a model testing deploys. A rollback past `keep_output_for(24h)` lost nearly 4,000 records.

**Cause.** Shorter retention was only listed among the changes.

**Fix.** It needs `--drop TYPE.output` while any process of the type has records.

**Test.** `ChangedState.KeptOutputIsCutShortOnlyOnRequest`.
