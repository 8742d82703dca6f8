# A C++ client that was connected during a deploy could not read an earlier record

- **Found by** a model testing the client libraries.
- **How it showed.** A deploy added a field. `as<T>()` on an earlier record then threw "there is no such field" at every poll, where the manual promises the module's default.
- **Cause.** The client takes the last description that it was sent for the running module's. The gateway sent that only beside a description that was new to the connection.
- **Fix.** Before each record, reply or state, the gateway sends the running module's if that was not the last.
- **Test.** `ClientConsumer.ReadsARecordFromBeforeADeployThatItHasSatThrough`.
