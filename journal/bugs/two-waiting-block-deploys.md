# Two waiting handlers in one process blocked every deploy

**Found by** a model testing both languages. Each deploy was refused with "a result of ctx.state was changed", though none was.

**Cause.** A rehearsal rewinds the engine for each handler, but kept the watch on the last one's results, and compared it with the next one's memory.

**Fix.** The watches are emptied with each rewind. The rehearsal is the new module's, so this also frees a process that a module of 0.6.0 runs.

**Test.** `tests/typescript/pasts.test.ts`, in which three such handlers wait in each case.
