# TypeScript's objects have a real identity

## The problem

0.6 stored typed copies. A program that relied on an object being one object, as it is in Node, lost a change or failed a comparison.
Five rounds of checks guessed when that had happened, in about 1,400 lines. They still left nine rows of known issues: lost changes, sound processes that parked, and sound code that the build refused.
Of 25 small programs that must give Node's answer, 0.6.1 gave it in none: 15 differed, 7 parked and 3 were refused.

## The options

A model studying the problem tried these on those 25 programs. The two starred scores come from models that ran in Node.

| Design | Right | Why not |
|---|---|---|
| Plain copies, with no checks | 5 | 19 differ in silence |
| Frozen copies* | 8 | 13 throw, and comparisons still fail |
| The state alone as one graph* | 11 | Most cases lie between a replayed handler and the state |
| A live heap for each process | | A meter of 5 bytes dirties 7 KiB of heap, and a deploy discards the heap |
| **Ids beside the typed bytes, and exchanges in the journal** | **25** | Chosen |

The study advised an option for each class, because four of five programs that followed the manual of 0.6.1 change their answers. We chose one meaning instead, so that the guesses could go now.
The price is a refusal: the first build and the first deploy wait for `--shared-objects`, and name the patterns. `objects.hpp` and `sharing.hpp` in `src/script` explain the design.

## What changed after the prototype

| The prototype | Now | Effect |
|---|---|---|
| Walked a handler's objects in JavaScript | C++ reads each object's contents straight from the engine | A handler holds 20,000 objects across a wait in the tests. The prototype parked at 5,700 to 8,300, and 0.6.1 at 14,000 to 51,000. The new limit was not searched for |
| Recorded an object's whole contents | Records edits | 400 additions to a list that the handler holds stay under 300 bytes a wait. The prototype parked at 500 |
| Held every result of `ctx.state` | Holds only what the process or another handler can reach | A fresh result, such as a filtered list of numbers, costs the state nothing |
| Refused every hook | Loads the earlier state with its notes, and renames the units of a Store that is handed over | A hook that replaces a handler's object is refused |
| Lost the notes when a Map became a Store | Loading moves them, since only then is the Map's order known | The reverse works too |
| Had 32-bit ids | 64 bits | An id is one more than the greatest in use, so overlapping lives would have run out |

## Costs

Microseconds for one event, the least of three runs on a machine at a load of 50 to 100. The middle column is before the last change, and from another such run, in which 0.6.1 differed by up to a fifth.

| Event | 0.6.1 | First version | Now |
|---|---|---|---|
| A small meter with a timer | 5.1 | 6.4 | 4.5 |
| 100 objects | 97 | 91 | 62 |
| 2,000 objects | 1,719 | 1,671 | 1,085 |
| 100 objects written out of their type's order | 85 | 193 | 69 |
| 100 objects with a field that is `undefined` | 83 | 562 | 75 |
| One entry of a Store of 100,000 | 13.6 | 8.1 | 9.7 |
| A workflow that stores an object and waits | 314 | 191 | 245 |
| A handler that reads 100 objects and waits | 2,303 | 660 | 598 |
| 100 objects, each in two fields | 197 | 242 | 246 |
| An object in two Stores, of which 0.6.1 changed only one | 15 | 26 | 30 |

Two more rows were slower by the clock: two plain fields, 2.6 against 3.2, and a short async handler, 86 against 103. Callgrind counts 14% fewer instructions than 0.6.1 for the two small events together, and 8% fewer for the async one, so we take those times for noise.
The first version had 0.4% more. The last change makes a struct from a sample with the same keys, and saves orders in the first pass if the unit had notes before.

## Wrong guesses

- We meant to rename the field `keyOrders`. The node converts by name, so a new name would have needed `--drop` and lost the orders that 0.6.1 kept. It is hidden instead.
- Every class was to have that field. One with only plain values does not, so its stored form is unchanged.
- We meant to treat an `undefined` field as an undeclared one. That made a common state six times as dear, and the order of keys now records it.
- A field that `--drop` resets keeps its path, so its default would have taken a shared object's id and overwritten it. Nothing in the bytes shows a reset, so that deploy is refused.

## Handlers that began with copies

Deleting the guesses first left such a handler with no check at all, so it lost a change in silence where 0.6.1 mostly parked.

| Option | Verdict |
|---|---|
| Refuse the first deploy while any waits | A handler can wait for months, and those of 0.6 cannot be cancelled |
| Bring back the checks of 0.6.1 | About 560 lines of the runtime, and the compiler's part, for handlers that are dying out |
| **One check, when the handler ends** | Chosen. It is `runtime/stored_copies.ts` |

The journal of 0.6.1 already has the way to each object that a call stored, and the place of its copy. The process parks if the object has changed since, and no copy in that place equals it. Two patterns of the old manual pass. One makes the same change inside `ctx.state`, and the other fills one object afresh for each entry.
Where it cannot tell, it parks, so it stops some sound programs that 0.6.1 let through. If the place has no copy, it searches up to 3,000 of the process's objects for one that was moved. A module of 0.6.0 recorded no ways, so [any object that its call could reach counts as stored](bugs/values-with-two-homes.md).

## What is left

- A handler holds all that a result leads to, even if it reads one field of it. It also holds each object that it has ever stored, for as long as the process does.
- A misfit in a Store's object is reported when the event ends, with its key but without the line of the `set`.
- A C++ hook cannot take a TypeScript state that has notes, because it must have exactly the same fields. Move the type first, and add the hook in a second deploy.
- A gateway of 0.6.1 does not ask for `--shared-objects`, so during a roll only the build asks.
- The index costs about 75 bytes for each object that lies in two Stores.

## Tests

`tests/typescript/generated.test.ts` writes random programs, and compares every record with Node's through four deploys and four deaths. It found one bug, in a thrown object that holds itself. Fifteen seeds passed afterwards, and the gate runs three.
`objects.test.ts` has the cases that a generator does not reach, and `cluster/objects_test.cpp` the former known bugs.
A state and a waiting handler from a module that the real 0.6.1 built went through the deploy, a blackout and a rollback by hand. The gate imitates such a module by editing a new one's bytes.
