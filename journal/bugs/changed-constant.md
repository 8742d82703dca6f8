# Partly open: a deploy changed a constant that a waiting handler had used

**Found by** a model testing [the fix for a changed past](changed-past.md). A handler held a deposit of 100, and after a deploy gave back 900.

**Cause.** Of `TERMS.deposit` only that property's own text was hashed, though `TERMS` came from `termsOf(1)` or from a condition.

**Fix.** A property stands for itself only in a plain literal. Otherwise the whole constant counts. So does an object of the module from which a handler's variable is made, as in `PLANS[plan]`.

**Still open.** A constant or method that is used by a function which is passed to a wrapper, and an object of the module that reaches a handler through a parameter or a function. The compiler does not follow those, and the engine's digest stops at whatever the module made as it loaded.
A journal of 0.6.0 also has no forms of its messages, so it passes a message's hook. Refusing by the hook's name alone would refuse unchanged source that still has an old hook.

**Test.** `tests/typescript/pasts.test.ts`: "changes how a constant that was used is computed". `KnownBugWaitingHandlers.KeepAConstantThatAWrappedFunctionHasUsed`.
