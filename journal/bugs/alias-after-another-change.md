# Open: a lost change went unnoticed if the stored copy had changed too

**Found by** a model writing an application. A handler stored an order, and another event added a note to it. The handler then marked its own object as paid. The state never had that, and nothing parked.

**Cause.** [The watch](kept-alias.md) counted a copy as stale only if it still had the earlier value.

**Fix.** It also finds a copy by its `id`, or else by the plain fields that the handler has not changed. Such a copy must have each changed value, each added item, and no removed one.
At first any third value counted as a lost change. A model testing this fix saw that park handlers which count in both objects, or leave a cancelled order alone. So one counts only in an event in which no `ctx.state` names the field.

A second step covers objects with no `id`. The compiler (`compiler/changes.ts`) says what the code can do to a stored copy:

| It finds | So that |
|---|---|
| The fields that no code assigns to | They identify a copy, whatever other events have done to the rest. Flags and choices do not count |
| The properties that each `ctx.state` changes | A third value is excused only by a call that can have written it. One that reads it, or counts something else, is no excuse |
| Whether a `ctx.state` can drop or replace an object | After such a call only the earlier, narrower rule applies, since the handler may have taken its copy out |
| The fields in which some code can drop or replace an object (`compiler/moves.ts`) | An object with no fixed field is taken to be still there only if no code can, or if a list in its place begins with all its items |

A model writing an application then lost a change in two more ways. If another event had moved the copy, nothing was found. It is now looked for, by its `id`, in the fields that get objects only from its own (`runtime/moved.ts`).
And any item that equalled the changed object counted as its copy. An object within an item is now known by that item's fixed fields, and a twin excuses nothing if the handler has only read since.

**What that broke.** A model testing these rules found that their first form guessed too much.

| The first form | Its effect | Now |
|---|---|---|
| With no fixed field, any object in the place was the copy | A handler parked though its copy had been dropped or replaced | The table's last row |
| A move was looked for in each field that got any object which was not plainly new, also by the whole value | A copy in a log, or a shipment with its order's `id`, parked the handler. Probing a Store with narrow keys threw | Only by `id`, along moves that the code shows |
| Only the item with the same fixed fields was searched | A move between two items of an array lost the change in silence | The others are searched next |
| An item's fixed fields were listed anew for each object in it | 400 rows used up the event | Once for each item. An array is also indexed by `id` |
| Only a `ctx.state` after the change excused a third value | A handler that counted in the copy first parked | An earlier one excuses a number |

It also found that any `ctx.state` which used the object counted as a look at its place. Now the call must name that field.

The next model to test them found two more sound programs that parked.

| The program | Now |
|---|---|
| A search was replaced by one with another `id`, and its handler then marked its own as cancelled | An object with another `id` is not the copy, unless some code assigns to an `id` |
| A handler changed an array's item on both sides, and another event changed the copy back | The item is compared in the event of its change, within 5,000 items for all of a handler's objects. Beyond those it is still judged only later |

**Still a guess.** A handler parks if its copy is gone and another object there has the same `id`, or the same fixed fields. Outside an array, a successor with no `id` counts too if it has the earlier value of what the handler changed. These programs ran in 0.6.0.
The successor has the bytes that the copy would have after a change in place, so only an identity that is stored with each object could tell them apart, and that changes the stored format.
We tried the rule that guesses nothing: where any code can drop or replace an object, only an unchanged copy counts. Ten lost changes in `exact.test.ts` then passed in silence, which is worse than parking. So it was dropped.

**Not caught.** A copy that was moved to another field and has no `id`, or to a field that gets other objects too, or by a helper, or to another key. A change that another event has happened to make to the copy too, such as adding 1. Objects after a handler's first 2,000. A third value, if the handler has since run code that can write it.
Such a copy has the same bytes as another object that was always there, and only one of the two loses a change.
We built the rule that needs no identity: park unless some copy equals the handler's object. It parked 8 of the 18 sound handlers in the tests, among them each that takes its object out first. So it was dropped.

A model testing the last two exceptions found three more changes that are lost in silence, as in 0.6.0. No fix was tried.

| The program | Why it does not park |
|---|---|
| The copy gets another `id` by a spread or a generic setter, or two fields swap their objects | What is in the place looks like a successor with another `id`. Without that exception the sound search above parks |
| Another item of the array equals the changed object for a while, and the copy has changed in another field | The twin is taken for the copy. Without that exception an item that is changed on both sides can park |
| An array's item has no `id`, and a `Float32` that is rounded when it is stored | The copy differs in a fixed field, so it looks like another object |

**Test.** `tests/typescript/exact.test.ts`: the cases "that has changed" and "that has grown", and "a change to an object with no id". `sound.test.ts` has the programs that the first form got wrong. `KnownBugStoredObject.That*` and `KnownBugReplacedObject.*` show what is left.

Since 0.7.0 [objects have a real identity](../shared-objects.md), and the checks that this page describes are gone.
