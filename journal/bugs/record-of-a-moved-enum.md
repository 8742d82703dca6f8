# Kept records changed their meaning once their enum had moved

**Found by** a model testing deploys. One stream showed `closed, open, closed` as `1, 1, 2`.

**Cause.** The running module's enum was looked for by its qualified name, and the old number was shown if there was none.

**Fix.** It is found by its place in the message or state. If there is none, the enumerator is shown by name.

**Test.** `Enums.AnOldRecordKeepsItsMeaningWhenItsEnumIsRenamedOrGone`.
