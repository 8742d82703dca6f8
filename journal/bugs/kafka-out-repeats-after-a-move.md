# `kafka out` did not know its own records after the data folders were moved

- **Found by** a model testing the connectors.
- **How it showed.** A bridge was killed with records unacknowledged, and the cluster started from copies. 21 records were written 41 times.
- **Cause.** The bridge compared whole ids, whose ends change with each recovery, restore or start from copies.
- **Fix.** It compares only the place in the stream, and only among the records of its own source.
- **Test.** `KafkaWrites.AreNotRepeatedThoughARecoveryHasChangedTheirIds`.
