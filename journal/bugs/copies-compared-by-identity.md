# Open: `jobs.indexOf(job)` removed another client's job

**Found by** a model writing an application in TypeScript. Inside `ctx.state` it gave -1, and `splice` then took the last item.

**Cause.** Each `ctx.state` and each event gets new copies of the process's objects.

**Fix.** The build refuses `===`, `!==`, `indexOf` and `includes` between an object of the process and one of the handler, the module or another `ctx.state` (`compiler/identity.ts`). It allows them in the function that has just stored the object.
It follows constants, properties and the callbacks of collections. A comparison inside a helper that is given both objects is not seen.

**Test.** `tests/typescript/build.test.ts`: the programs made by `withJobs`. `KnownBugStoredObject.IsFoundByAHelperThatComparesIdentities` shows what is left.
