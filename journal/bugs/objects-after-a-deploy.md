# A deploy left TypeScript's objects other than they should be

**Found by** a model that compared small programs with Node through deploys, soon after [objects got an identity](../shared-objects.md).

## Fixed

**A waiting handler lost a field that the deploy added to its object.** The new code made `{ id, tries: 0 }`, and after the wait `tries + 1` was `NaN`.
A handler that resumes has its objects filled from the process, and the process had no such field: it was optional or undeclared, or the object had left the state and so had no type to convert it by.
The same filling must remove a field that another event has deleted, and nothing told the two apart. So a handler's notes now list the keys that its own objects had when it began to wait, and any further key is kept.

| Not chosen | Why |
|---|---|
| Keeping every missing key if the program has no `delete` | It is a guess, and one `delete` anywhere would bring the bug back |
| Refusing the deploy | The manual lets a variable gain a field, and 0.6.1 gave the right answer |

**A deploy from `x?: T` to `T | null` parked the process.** The note that a key had been there with `undefined` overwrote the converted `null`. It now gives way.

**Tests.** `tests/typescript/objects.test.ts`: "keep the fields that a deploy adds to their handler" and "get null in place of undefined".

**An object that also lay in a place of a narrower type missed a conversion or a `--drop`.** That place keeps the other fields with no type, and the copy that was loaded first won.
All copies were alike before the deploy, so they need no record of which type declared what: a copy that declares a field has its converted value, and one that lacks it shows that it was dropped.
Loading after a deploy marks such fields as `may_be_stale`, and the first event that meets one compares the copies. Until then a dropped value stays in the hidden notes.

| Not chosen | Why |
|---|---|
| Comparing in every event | Each event would load the Store's entries that share an object with a plain field |
| Leaving those fields out of the narrower copy | Deleting an entry would have to load and rewrite the other copies |

**A stored `subarray` stopped sharing its bytes, even with no deploy.** A process that keeps two typed arrays which overlap now parks, and says why. Refusing every view would have parked sound programs that store one part of a message.

**Tests.** `NarrowerPlace.*`, `TypedArray.*`, and in `objects.test.ts` "are converted, and lose a dropped field" and "stores a typed array and a view of it".

## Open

| What happens | Cause | Test |
|---|---|---|
| Added fields get copies, though their initialisers share an object or name a constant | The node copies the defaults' bytes, and not their notes | `KnownBugAddedField.*` |
| A field is no longer `===` to a constant that the deploy renamed | A note knows a constant by its name | `KnownBugRenamedConstant.*` |
| A deploy converts or drops a field, and the object's wider place is then removed before any event has loaded its narrower one. Or one Store has the object under over 64 keys, and only a later one has the wider type | The narrower copy has nothing to be compared with, and keeps the earlier value | None |
| A waiting handler writes to its own typed array, of which the process keeps only a `subarray` | The view is stored by itself. Refusing that would also park every handler that stores a part of a message's bytes | None |
| A deploy adds a required field that holds an object, and the handler's new code keeps that object in a variable before its wait. Later changes through the variable are lost | The field's default replaces the handler's object | `KnownBugWaitingHandler.Keeps*` |
| `--drop` removes the only place of a handler's object, and the handler misses what other events did to it since its wait began | The last copy goes with the field | `KnownBugWaitingHandler.Sees*` |

The first two rows need more than the notes have. Loading cannot tell an added field from an earlier one with the same bytes, so the node's conversion would have to name the fields that it added.
Taking a constant that is gone for another that looks like it would be a guess. If `const none = []` is deleted while `const empty = []` stays, the field would become that frozen list, and a `push` would park. The notes would have to list the earlier module's constants.
