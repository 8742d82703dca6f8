# A C++ reader whose callback had thrown skipped records after a recovery

- **Found by** a model testing the clients.
- **How it showed.** The program waited before it polled again, and `recover` set another shard back. The reader never got 9 of 10 records.
- **Cause.** After a throw the client passed over the rest of the stream until the next `Consuming`. A recovery sends one on the old stream too, with the gateway's position.
- **Fix.** The next stream has another id, so no frame of the old one can pass for it.
- **Test.** `ClientFailures.AConsumerGetsItAgainThoughARecoveryHasReopenedItsStream`.
