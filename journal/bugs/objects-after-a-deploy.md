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

## Open

| What happens | Cause | Test |
|---|---|---|
| Added fields get copies, though their initialisers share an object or name a constant | The node copies the defaults' bytes, and not their notes | `KnownBugAddedField.*` |
| A field is no longer `===` to a constant that the deploy renamed | A note knows a constant by its name | `KnownBugRenamedConstant.*` |
| An object that also lies in a place of a narrower type misses a conversion or a `--drop` | That place keeps the other fields with no type, and the copy that is loaded first wins | `KnownBugNarrowerPlace.*` |
| A stored `subarray` stops sharing its bytes, even with no deploy | Each typed array is stored by itself | `KnownBugTypedArray.*` |
| A deploy adds a required field that holds an object, and the handler's new code keeps that object in a variable before its wait. Later changes through the variable are lost | The field's default replaces the handler's object | `KnownBugWaitingHandler.Keeps*` |
| `--drop` removes the only place of a handler's object, and the handler misses what other events did to it since its wait began | The last copy goes with the field | `KnownBugWaitingHandler.Sees*` |
