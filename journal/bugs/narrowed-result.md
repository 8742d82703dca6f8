# A result of ctx.state lost the fields that its type lacked

**Found by** a model testing TypeScript. `ctx.state((a) => a.settings ?? usual)` has the type of `usual`. Spreading it and writing it back lost `onLifeSupport`.

**Cause.** The result was copied by its type, as a message is.

**Fix.** The journal keeps the result as it was, beside the copy that its type declares, if the two differ. A deploy still judges only the declared one. Refusing
wider results was no cure, since it would park code that works. What is no data, such as a `Store` or a function, is still left out: no state could take it back.

**Cost.** One more walk over each result that is an object.

**Test.** `tests/typescript/exact.test.ts`, "a result keeps the fields that its type lacks".

**What that broke.** A model testing the fix found two handlers that ran in 0.6.0 and now parked. One stored such a result in a field of the narrow type, where its other fields were refused. Those very fields are now left out there.
The other read a narrow view of 20,000 items, and used up its work. The rest is no longer recorded if the handler only reads plain values out of the result, and a deploy that would then pass it on is refused.
Dropping the fields wherever the type is written out would have cured both, but brought back the silent loss there. A very large result that is passed on still costs its whole size. `tests/typescript/pasts.test.ts` has both handlers.

**Copies.** A handler that copied such a result by `JSON.parse(JSON.stringify(...))`, and stored the copy in a field of the narrow type, parked for the undeclared fields. It ran in 0.6.0.
Those fields were known by their identity, which a copied list or object lacks. We tried leaving them out of any object that equals, in all of its fields, the JSON of one in a result.
A model testing that stored an order, looked at it through a narrow type, and then put its own order into a narrow field. The lines were dropped in silence, where 0.6.0 parks. An original equals its copy, so the rule was undone.

**Still open.** Storing a deep copy parks the process. Any rule that goes by value would drop a field of the handler's own that happens to be equal. "Refuse to drop an undeclared field" in `tests/typescript/sound.test.ts` guards against that.
A copy by a spread, as in `{ ...result, id }`, works, since the fields are known one by one. But a number or a string has no identity. So one of the handler's own, with the name and the value of such a field, is dropped where 0.6.0 parks.
No fix was tried for that, since knowing the result itself by its identity would park the spread. `KnownBugNarrowedResult.*` shows both.

Since 0.7.0 [objects have a real identity](../shared-objects.md), and the checks that this page describes are gone.
