# An exit hid a rejected promise

**Found by** a model testing TypeScript, as a lead. A rejection that nothing handled was never reported if its handler called `exit` while a sleep or an ask was open.

**Cause.** Rejections are judged when a handler ends, and an exit ended it without that.

**Fix.** They are judged at an exit too.

**Test.** `tests/typescript/exact.test.ts`, "a rejection that nothing has handled".
