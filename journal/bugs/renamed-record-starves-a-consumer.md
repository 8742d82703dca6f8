# A deploy that renamed a record starved a consumer in silence

**Found by** a model testing the operator's tools. A consumer with `"types":["Bill"]` kept nothing after the deploy, and its repeated `PUT` got 400
though it had a backlog.

**Cause.** A consumer knows its records by name, and the check did not look at consumers.

**Fix.** Such a deploy needs `--drop CONSUMER.TYPE`. A `PUT` may name a type of any module that has run, so a new consumer of a retired type is no
longer refused. A module that keeps the message and merely stops emitting it passes, as any change of a handler does.

**Test.** `ChangedState.AConsumerIsCutOffFromItsRecordsOnlyOnRequest`.
