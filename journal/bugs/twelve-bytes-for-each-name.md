# A limit: a shard keeps 12 bytes for good for every name that has emitted

The model that wrote [that list](../what-has-ended.md#the-outputs-numbers) recorded it. A hundred million short lives leave 1.2 GB in each copy of the cluster's state.

**No fix exists within the promises.** A name's first record is number 1, and a later life goes on from the last number, however late it comes. So a shard must be able to tell each used name's number.

The status shows the sum as `ended_names_bytes`. A sweep that adds names runs no step, so it had to be made to ask for a census.

**Test.** `ProcessFigures.ANameThatHasEmittedAndEndedCostsTwelveBytesWhichAreReported` in `tests/runtime`.
