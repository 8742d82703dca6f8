# A lost change went unnoticed if the stored copy had changed too

**Found by** a model writing an application. A handler stored an order, and another event added a note to it. The handler then marked its own object as paid. The state never had that, and nothing parked.

**Cause.** [The watch](kept-alias.md) counted a copy as stale only if it still had the earlier value.

**Fix.** It also finds a copy by its `id`, or else by the plain fields that the handler has not changed. Such a copy must have each changed value, each added item, and no removed one.
At first any third value counted as a lost change. A model testing this fix saw that park handlers which count in both objects, or leave a cancelled order alone. So one counts only in an event in which no `ctx.state` names the field.

**Not caught.** A lost change to a field that others have changed, in an event that does name it. An object with no `id`, of which another event has changed a plain field, if it is an array's item or both have changed the same field. That looks just like another object in its place.
Telling them apart needs an identity for each stored object, which the state's encoding lacks.

**Test.** `tests/typescript/exact.test.ts`: the cases "that has changed" and "that has grown".
