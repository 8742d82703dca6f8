# A TypeScript process could not learn of a reply after its timeout

**Found by** a model listing the limits that the manual admits. A payment that was answered late looked as if it had never been made.

**Cause.** The node delivers such a reply, and the module had nothing like `tandem::Late` to give it to.

**Fix.** A handler named `onLate` and the reply's type gets it.
The first plan was the type's ordinary handler. But the manual of 0.6.0 says that late replies are dropped, so a program that asks again after a timeout would then count twice.

Without that handler the reply is still dropped, as in C++, but the process's log now names the reply, its sender and the handler to add.
No more can be done by default. A program that treats a timeout as "unknown" and asks again under one key is sound, and one that treats it as "not done" is not. Both catch the same error, and parking would stop the first.

A model writing an application found that a reply reached nobody if `resume --skip` had ended its handler while the ask was open. Such a reply now counts as late.

**Test.** `tests/typescript/awaits.test.ts`: "a reply that comes after its timeout" and "a reply to a handler that an operator has ended".
