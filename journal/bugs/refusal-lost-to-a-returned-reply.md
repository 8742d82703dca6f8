# A plain handler refused, and its client was told 200

**Found by** a model writing an application in TypeScript, with `ctx.refuse("no"); return reply`. An async handler gave 422.

**Cause.** The returned value was sent as a later reply, which replaces a refusal. The handler's type demands a value, so its author means nothing by it.

**Fix.** After it has refused a client's input, what a handler returns is not sent.
At first that held for a process's message too. A model testing the fix saw an asker, which 0.6.0 had answered, time out and park. A process gets the reply again.

**Test.** `tests/typescript/exact.test.ts`: "a refusal stands though its handler returns a reply". `sound.test.ts` has the asker.
