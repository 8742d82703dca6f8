# A hook from an integer to an enum ran at every deploy, or never

**Found by** a model testing deploys. After such a hook, a deploy that changed only a handler turned `open, closed` into `unknown, open`. The same
hook on a message never ran, so a timer that said "open" came as "close".

**Cause.** `identical` took an enum and an integer for one type, while the fingerprint told them apart.

**Fix.** They now differ, unless a module is of 0.4.0, and the change needs a hook or `--drop`. A replay chooses hooks too, so the old rules live on
as `Edition::of_0_5_0` until the upgrade. A timer that 0.5.0 let across such a change still comes with its number, and a client may still use an
integer for an enum.

**Test.** `ChangedState.AHookFromAnIntegerToAnEnumIsNeededAndRunsOnce` and `ChangedMessage.ATimerGoesThroughAHookFromAnIntegerToAnEnum`.

A relative: a hook whose struct named the module's own, changed enum was passed by in silence. That deploy is now refused
(`Enums.AHookThatMissesByItsEnumIsNotPassedByInSilence`).
