# A refused record did not reach the topic for bad records

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A handler refused a record, and the bridge was away for ten minutes before it had written that down. Only its log then told of the record.
- **Cause.** The cluster had forgotten the refusal and answered `perhaps_refused`, which the bridge counted as applied.
- **Fix.** Such a record goes to `--refused-to`, with a reason that begins with `perhaps:`.
- **Cost.** The same process's earlier records since the stored position go there too, though they may have been applied.
- **Test.** `KafkaIn.CopiesARecordWhoseRefusalTheClusterHasForgotten`.
