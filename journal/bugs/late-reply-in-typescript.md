# A TypeScript process could not learn of a reply after its timeout

**Found by** a model listing the limits that the manual admits. A payment that was answered late looked as if it had never been made.

**Cause.** The node delivers such a reply, and the module had nothing like `tandem::Late` to give it to.

**Fix.** A handler named `onLate` and the reply's type gets it.
The first plan was the type's ordinary handler. But the manual of 0.6.0 says that late replies are dropped, so a program that asks again after a timeout would then count twice.

**Test.** `tests/typescript/awaits.test.ts`: "a reply that comes after its timeout".
