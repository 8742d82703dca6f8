# A TypeScript process could not learn of a reply after its timeout

**Found by** a model listing the limits that the manual admits. A payment that was answered late looked as if it had never been made.

**Cause.** The node delivers such a reply, and the module had nothing like `tandem::Late` to give it to.

**Fix.** A handler named `onLate` and the reply's type gets it.
The first plan was the type's ordinary handler. But the manual of 0.6.0 says that late replies are dropped, so a program that asks again after a timeout would then count twice.

At first a reply with no such handler was still dropped, with a line in the log. A program that treats a timeout as "unknown" and asks again under one key is sound, and one that treats it as "not done" is not, and both catch the same error.
So since 0.7.0 the author must say which it is: the class has the handler, or names the reply in `ignoresLate`.

The plan was for the build to refuse every ask that has neither. That would have stopped nearly every program, including the one that `tandem new` writes, though most never catch a timeout and so park on it.
The build therefore refuses only an ask whose timeout the program could catch. That test is rough, so a late reply that nothing provides for also parks its process.

A model writing an application found that a reply reached nobody if `resume --skip` had ended its handler while the ask was open. Such a reply now counts as late.

**Test.** `tests/typescript/awaits.test.ts`: "a reply that comes after its timeout" and "a reply to a handler that an operator has ended".
