# A handler that stored its object again after a wait parked its process

**Found by** a model testing [the fix for kept aliases](kept-alias.md). A handler stored an order, counted a try, waited, and stored the order again. Another moved one date on, and stored it for each month. Both ran in 0.6.0, and parked once rebuilt.

**Cause.** Each event failed if the process lacked a change, though the handler could still store it.

**Fix.** The journal notes from which result on the process is behind, and each later event judges those changes again. The event fails only if the handler has ended, or if no `ctx.state` that can still run names the field.
The compiler finds those by their order in the handler, and takes every call in a helper to be possible at any time. An object is no longer watched once one call has stored it twice in a collection, with different values, and both have stayed.
In JavaScript such entries would all be alike, so the author relies on copies.

| Not chosen | Why |
|---|---|
| Judging only at the handler's end | One that sets `paid` and then sleeps for a month would hide the loss for that month |
| Writing the change through | A rebuilt program that relies on copies would change its data in silence |

**What failed.** The first version counted the results before the event had added its own, and so did not watch an object that a later event stored. It also stopped watching a reused object in every place, which a model testing this fix found.

**Still an error.** A handler that ends with a change which it never meant the process to have. Its code is the same as that of a lost change, and JavaScript would change the process. The error says to store a copy.

**Test.** `tests/typescript/exact.test.ts`: "stored again after waits" and the three cases after it, and "a change is an error as soon as the rest of its handler cannot store it".
