# Shared objects differed from Node's, and deploys changed what had been done to them

**Found by** a model that tested [shared objects](../shared-objects.md) on a real cluster. Its random programs all agreed with Node. These came from reading the code for what it did not record.

## What a deploy let through

| What happened | Cause | Now |
|---|---|---|
| A deploy moved `account.balance -= cents` across an `await`, and a waiting purchase was charged never or twice | No journal had a handler's own writes to a shared object | Each event records a digest of them, and which objects it shared (`writes.hpp`) |
| `ctx.state` put an enum or a batch into the handler's own object, and a deploy renumbered or converted it | Only results were checked | The journal lists the fields that the values may have come from, with facts of their types (`filledFrom`) |
| A deploy changed every amount in a list of 96 that `ctx.state` had used | [The digest](changed-past.md) took the nearest 64 parts | If it leaves any out, all parts follow at further paths. The earlier hashes are unchanged |
| A deploy declared a field that objects already had. Clients read 0, and handlers 500 | The node shows only the typed bytes | Loading rewrites those entries through the engine, and a misfit refuses the deploy (`revision.hpp`) |
| A shared Set became an array in one place, and every event parked | The node converts each copy by itself | Loading tries one copy of each type together, if the types may clash |
| A stored item of a constant list became a copy when another was inserted before it | Its name was its place | It follows the one item of its value |
| A deploy removed a choice of strings that an object held, which only a waiting handler still had | Such an object has no type to be vetted by | The notes list the choices meanwhile, as they do for enums |
| A deploy renumbered an enum of a table that lay in a handler's object, or one of a message that lay in an undeclared field | Only the state's enums were listed | Those of tables and messages are listed too |
| Handlers that `--drop` had ended still held objects | Nothing let them go | Loading does |

For the writes, we first meant to hash all shared objects at each wait. Every event would have paid for that, and a later `ctx.state` that overwrote the field would have hidden the change. A handler seldom writes directly, so a digest of the writes is nearly free.
It first covered only what was shared at a wait, and so missed a write to a cart that `ctx.state` then charged and replaced.

The first whole digest hashed everything in every call. Two sound programs in the tests then ran out of work, one of which makes 800 calls over a list of 800. An event now hashes an object once, and again only when it has changed.
A rehearsal repeats these checks for all of a handler's events at once, so they burn a quarter of their fuel there.

## What differed with no deploy

| What happened | Now |
|---|---|
| A waiting loop missed a Map's last key that was deleted and set again, since the contents looked the same | Each entry has a serial number in the engine. The notes count, for each handler that is within a loop, how many entries have stayed |
| Two places that were given one object of a table became one object, or stayed frozen after a wait | Such an object gets no id, and the journal marks it |
| An object that `ctx.state` reached through a local class or a prototype was stored as a copy | The ways follow prototypes and accessors |
| An array's holes came back as items | The notes and the journal keep them |
| `ctx.state` stored an array over the buffer of its handler's `DataView`, whose later writes were lost | The process parks |
| Taking 25 strings from the front of a shared list recorded all the rest, and parked at 3.7 MB of journal | The edit finds them by their hashes. That program ends with 0.14 MB |
| One MiB that was put into 600 entries ended the node | An event may write 64 MiB |
| Clearing two Stores that shared 400,000 objects ended all three nodes | It takes one pass over the notes, and burns its fuel first. Bystanders waited 0.9 s on a loaded machine, against 0.5 s before the event |
| In a burst the oldest handler took nearly every message, since all had begun to receive in one millisecond | Receives take turns by the numbers of their timers |

For the loops we first meant to pin each entry by a reference. A deleted entry then stays in the list, so draining a Map from the front would have cost the square of its size.

The first cure for the turns took one more than the greatest in any journal. Starting 20,000 receivers then took 42 s in place of 3, and it missed a handler's second receive of a type. The timers had had such a count all along.

The six events of `tandem-event-costs` cost what they did, within the noise of a loaded machine. An async handler took 57 and 59 µs before, and 51 and 62 µs after.

## What is left

- A handler that 0.6.1 began has only the digest of the nearest parts.
- A closure's variable or a `#private` field is not hashed again within one event if it lies beyond the nearest parts, in an object that has not changed.
- A deploy can add a write to a handler's own object that the process took and dropped again within one event, if the `ctx.state` that stored it also took it out of the handler's own list. [Other such objects are guarded](values-with-two-homes.md).
- An object that only waiting handlers still have is checked for enums and choices, but not for other changes of its type, such as `Int` to `bigint`.
- An enum that no state, message or table names is not guarded in an undeclared field.
- The check of what was put into a handler's objects goes by the fields that its `ctx.state` calls name. It can refuse a harmless deploy, and it misses an object that another event has moved to a field that they do not name.

**Tests.** `tests/typescript/shared_pasts.test.ts`, and new cases in `objects.test.ts` and `steering.test.ts`. The gaps that are left were read in the code.
