# The watch on stored objects parked sound handlers

**Found by** a model testing [the fix for kept aliases](kept-alias.md). Two overlapping orders each set `account.latest`. The first was paid, saw that the second had its place, and parked its process.
Another handler stored one list after each of 100 steps, and used up its work. Both ran in 0.6.0.

**Cause.** The second order was "pending" too, and so looked like a stale copy of the first. Each storing of the list was watched apart, with a copy of its own in every event.

**Fix.** What is stored counts as another object if it differs in a field that the handler has not changed, and a function of `ctx.state` has had the changed object.
The first test alone would miss a lost change whenever the process had changed its copy too. An object that is stored in one place again counts once.

**Test.** `tests/typescript/pasts.test.ts`: "a handler may store one list after each step".
