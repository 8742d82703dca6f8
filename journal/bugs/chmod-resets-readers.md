# A change of mode during a blackout gives readers a needless `reset`

**Closed in protocol 11** by [branches](../branches.md): nobody is reset, and only plain ids jump. The rest is about protocol 10.

- **Found by** a model testing the core. It is new in 0.6.1, and open.
- **How it showed.** All boxes stopped, and `chmod 700` was run on each data folder. Nothing was lost, but a consumer's reader got `reset`, and plain ids jumped. The reader kept its place.
- **Cause.** A folder whose two times differ [counts as moved](ids-fall-when-folders-return.md).
- **Why it stays.** A folder that is given the mode which it had is, in all that `stat` shows, like one that was set aside and put back. Without the rule, devices drop commands after that, which is worse. So the fix that caused it is kept.
- **Test.** `ReturningReaders.AreNotResetByAChangeOfModeInABlackout`.
