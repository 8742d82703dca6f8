# After a restore, a new call without a name can get the key of an undone one

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** The service does nothing, and the process gets the earlier receipt.
- **Cause.** Such a key follows from the request and the count of calls, and a restore takes the count back.

Two cures were built. Each passed this bug's test, and was taken out again.

| Mixed into the key | What broke |
|---|---|
| The restore's own offset of ids | A call that the restored process makes again got a new key, and so would pay twice. `CallKeys.ABackupFromBeforeTheService*` failed |
| The producer and number, or the key, of the input that caused the call | The same, when the input came again under another producer, as after any restart of a client library. It also changed the keys of 0.6.0 |

The first would turn a rare lost payment into a repeat of every payment since the cut. [No rule can be right in both cases](../../docs/promises.md#calls-without-a-name-after-a-restore), since they have the same backup and the same request.

**Test.** `CallKeys.AnUnnamedCallGetsTheKeyOfAnEqualOneThatARestoreHasUndone`. A deploy refuses a new request with no name, unless it is declared harmless to repeat.

Refusing it in a first module too was built, and taken back. It kept every released program with such a call from founding a cluster, even one into which its own backup was to be restored. `tandem up` and `init` now only name the request.
