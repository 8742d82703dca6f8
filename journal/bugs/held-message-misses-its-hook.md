# A waiting handler's message passed by its hook

**Found by** two models testing TypeScript. A hook turned watt hours into kWh, and a handler that held the message billed 150,000 cents for 150. A module of 0.6.0 had begun the handler, or an earlier deploy had added a field to the message.

**Cause.** [The check](hook-skips-journal.md) compared the hook's type with the form in the journal. That was missing, or older.

**Fix.** The node knows the running module, and tells the new one which hooks apply to its messages. A handler that holds a message of such a name blocks the deploy.
The module alone could go only by the name, and would then refuse unchanged source that still has an old hook.

**Cost.** It begins with protocol 10, since a copy on a box of 0.6.0 must reach the same verdict.

**Test.** `tests/typescript/pasts.test.ts`: "has held through an earlier deploy".
