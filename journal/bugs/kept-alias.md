# A change to an object that the process had taken was lost

**Found by** a model testing TypeScript. An async handler put its `order` into a Store, waited, and set `order.status = "paid"`. The client was told so, and the state said "pending".

**Cause.** `ctx.state` saves a copy. Its results were watched for changes, but not the objects that went in.

**Options.** Forbidding any later change would park handlers that change the object and store it again, which work. Writing the change through would give what
JavaScript gives, but a wrong guess about which copy is the object's would then damage the state in silence.

**Fix.** While `ctx.state` saves the process, the writer notes each object that the function could reach before it ran, with the keys that lead to it. The journal
keeps those, and the way from the function's variables to the object, so that a replay finds it without running the function. If an event has changed the object, and
the process's copy still has the earlier value of what changed, the event fails, [unless the handler can still store it](stored-object-parks.md). An array's items move, so there an item counts only if it equals the earlier object.

The first version took its snapshots in JavaScript and followed every object. The largest batch of rows that one call could put into a Store fell from 52,000 to 6,700, which would
have parked code that works. The engine now copies and compares, and a handler's first 2,000 objects are followed. That batch is 47,000 again.

**Not caught.** [Some lost changes](alias-after-another-change.md) to a copy that other code has changed too, objects after those 2,000, and objects that a module of 0.6.0 took.

**Cost.** Each event of such a handler copies its taken objects, and compares them. Finding them in a large array costs too: 200 calls that each store one row of an array ran
with 9,300 rows in it, and now run with 4,900.

**Test.** `tests/typescript/exact.test.ts`: six ways to lose a change, and six sound ways to make one.
