# A process that started again showed `records: 0`

A model testing the core found it. The process's earlier records had expired, and its next record went on from their numbers, but until then a read said that it had none.

**Cause.** The last number had moved to the shard's [list](../what-has-ended.md), where reads and listings did not look. **Fix.** They look there if the process has no output.

**Test.** `Outputs.ANewLifeShowsTheNumberOfALastRecordThatHasExpired` in `tests/runtime`.
