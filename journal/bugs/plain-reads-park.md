# A plain read in ctx.state parked its process

**Found by** a model writing an application. `ctx.state((shop) => shop.orders[id])` parked for a missing key, and so did a price of 4.5 that was computed from an `Int`.

**Cause.** A result was copied by its type, which TypeScript had inferred wrongly.

**Fix.** A result that misses its type goes into the journal as it is, if it is data. No later type can be checked against it, so a deploy must keep that type, unless the result was `undefined`.

**Test.** `tests/typescript/pasts.test.ts`: "a result need not fit the type that was inferred for it".
