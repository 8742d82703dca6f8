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

## Fixed later

These were open at first. Each is now cured, or ends in a refusal or a parking that names the way out.

| What happened | Now | Why so |
|---|---|---|
| Added fields got copies, though their initialisers share an object or name a constant | The deploy is refused, and advises a copy or a hook | Loading cannot tell an added field from an earlier one with the same bytes, and a state of 0.6.1 does not say which fields it had. The gateway has both types, and the module lists the paths of such initial objects |
| A field was no longer `===` to a constant that the deploy renamed | It follows the one new constant of its value. If there are several, the process parks until an alias names one | A note now has a mark for each constant that looked like its own, up to eight. So `none` is not taken for an `empty` that was there all along. Listing all of a module's constants in each process would have cost every process hundreds of bytes |
| An object's wider place was removed before its narrower one was loaded | An index lists the stale copies. The event that removes the last place of some type rewrites them | Rewriting them at the first event after a deploy would park a process that has the object in ten thousand entries, even if the deploy changed nothing of it |
| One Store had the object under over 64 keys as different types | One copy of each type is compared, and the notes tell the types | The bound of 64 was a guess |
| A handler wrote to its own typed array, of which the process kept a `subarray`. The reverse lost writes too | The journal records that one array is a view of another, and the handler holds the stored one | Refusing views would have parked each handler that stores a part of a message |
| A deploy added a required field that holds an object, which the handler's new code keeps in a variable | The handler's object takes the place of the default. If that object is empty, it takes what others have put into the default. If both have contents, the process parks | We first meant to fill the handler's object from the process, as for any other. That would have zeroed the handler's own message in `{ id, request: message }` |
| `--drop` removed the only place of a handler's object | The deploy is refused | Nothing says whether the object has changed since the wait began. Two checks are needed, because a class that loses its last object field loses its notes too |

**Tests.** `AddedField.*`, `RenamedConstant.*` and `WaitingHandler.*`, and their neighbours in `objects.test.ts`.

One case is a choice. If a deploy deletes a constant and adds another with the same value, that counts as a renaming. A field that held the first is then the second, and so is frozen as it was before.

## Two deploys with no event between

One deploy converted or dropped a field, and a second dropped the object's wider place before any event had loaded its narrower one. The narrower copy kept the earlier value of a field that no type declared any more.

A cure must compare the copies while the first deploy loads the state, where there is no engine, so the second deploy is refused. We first rejected that on paper, since every deploy that changes any type marks such copies as stale, and most refusals are therefore needless.
But it takes an object that lies both in a narrower place and in the dropped one, and in no other place that declares all its fields. And there is a way out, which the refusal names: an event that empties the wider place, or reads the narrower one, puts the copy right.

**Tests.** `NarrowerPlace.*SecondDeploy*` take both ways out, and drop one of two wider places with no refusal.
