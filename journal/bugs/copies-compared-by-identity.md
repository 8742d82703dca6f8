# Open: `jobs.indexOf(job)` removed another client's job

**Found by** a model writing an application in TypeScript. Inside `ctx.state` it gave -1, and `splice` then took the last item.

**Cause.** Each `ctx.state` and each event gets new copies of the process's objects.

**Fix.** The build refuses `===`, `!==`, `indexOf` and `includes` between an object of the process and one of the handler, the module or another `ctx.state` (`compiler/identity.ts`). It allows them in the function that has just stored the object.
It follows constants, properties, the callbacks of collections, and helpers three calls deep. `a === b || a.id === b.id` is sound, and is allowed.

The first version took `Object` in `Object.values(this.jobs)` for a variable of the module, and so refused sound code.
A model testing it found more, now in `sound.test.ts`: a union of which only the strings are compared, an object that a method has just stored or that the handler has added to its own list, and `if (a === b) return false`.
The next found `if (a === b) return []` and `if (!a || !b) return a === b`. We allowed both, and a model testing that got wrong answers from each.
Any earlier test of both sides had counted, even `!a && !b`. Now the test must lead straight to the comparison, and prove that one side is absent.
That refused sound code whose test was in parentheses, or whose branch assigned the comparison to a variable. Both build now.
And `flatMap((each) => { if (each === job) return []; ... })` removed nothing. A helper can do the same, so the short way to an empty list is refused again, even where it is sound.

**Still open.** A comparison through a `Set`, a `Map`, a `let` or a package is not seen, and one of a union that also has plain values is let through. So are `if (each === job) return false` in a `filter`, `if (p.lease === seen) return true`, and `each.done || each === job`. Each is taken for a short way to the same answer. Nothing was tried for those. The engine would have to know which copy came from which object, and the state does not say.

The build also refuses sound code that 0.6.0 built: a helper that gets an optional stored object, and compares its parameter with that parameter's default. That is wrong only if the process has stored the default itself, which the compiler cannot rule out. Nothing was tried.

**Test.** `tests/typescript/build.test.ts`: the programs made by `withJobs`. `sound.test.ts`: "refuse to compare objects by identity". `KnownBugStoredObject.IsFound*` and `KnownBugIdentity.*` show what is left.

Since 0.7.0 [objects have a real identity](../shared-objects.md), and the checks that this page describes are gone.
