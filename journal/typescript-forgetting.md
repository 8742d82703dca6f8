# What a TypeScript handler can forget

## The problem

Only a process's fields outlast an event, and a replay of a waiting handler skips the function in `ctx.state`. Any other change is forgotten, and so must be an error.
Three checks tried to see to that: freezing, a comparison of some bytes, and a comparison of values that was written in JavaScript. None could see into a `#private` field, an iterator
or a closure, and the last gave up after 10,000 values. A tester found five such losses inside `ctx.state`. Reading for more gave 25 cases in all, and none of them parked its process:

| Where | Forgotten in silence |
|---|---|
| A handler's variable, from `ctx.state` | `#private` fields, generators, iterators, closures made elsewhere, objects of a package's class, weak sets, large arrays |
| The module's variables | The same, and a pattern's `lastIndex`, the language's prototypes, and a package's own counter |
| Other | A change to the result of `ctx.state`, or to a table's typed array. A promise that `ctx.state` left unfinished. A field that the state's type lacks |

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Run the function again in each replay, on a recorded state | The journal would hold all that it read, and each deploy would have to convert that |
| Give each object an age, and refuse writes to older ones | QuickJS writes in dozens of places, with no common barrier. That is a patch and a rule for each |
| Refuse writes to old memory, in the translated code | Reading an object changes its count of references |
| **Walk the heap with the collector's own marking, and compare the bytes that carry meaning** | |

The collector must already find every reference, so the walk is complete for the same reason that the engine is sound. `engine/contents.h` adds which bytes matter. One class, `Watch`, serves
`ctx.state`, its results, tables and the module. The module is walked once, when it loads. An event then compares only its dirty cards, under a mask.

Two things needed care. A string could be freed, and another made at its address, so whatever is watched is kept alive. And QuickJS makes many properties when they are first read, so the walk makes them first.
The first version reported an object's shape before doing that, and blamed every module.

Freezing stays, though it is no longer needed, because it gives the line of the write.

## What it costs a user

Nothing can tell a package's cache from its counter. We chose the error, with `scratchPackage` to turn it off, since a parked process loses nothing and the first test shows it.
Of six packages tried, decimal.js, date-fns and dayjs needed nothing. zod, semver and lodash's `get` needed the declaration, and the error named the right package each time.

A handler that changes the result of `ctx.state` and then writes it back was correct before, and must now copy the result first. No check can tell it from one that forgets to write it back.
