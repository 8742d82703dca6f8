# Open: a lost change went unnoticed if the stored copy had changed too

**Found by** a model writing an application. A handler stored an order, and another event added a note to it. The handler then marked its own object as paid. The state never had that, and nothing parked.

**Cause.** [The watch](kept-alias.md) counted a copy as stale only if it still had the earlier value.

**Fix.** It also finds a copy by its `id`, or else by the plain fields that the handler has not changed. Such a copy must have each changed value, each added item, and no removed one.
At first any third value counted as a lost change. A model testing this fix saw that park handlers which count in both objects, or leave a cancelled order alone. So one counts only in an event in which no `ctx.state` names the field.

A second step covers objects with no `id`. The compiler (`compiler/changes.ts`) says what the code can do to a stored copy:

| It finds | So that |
|---|---|
| The fields that no code assigns to | They identify a copy, whatever other events have done to the rest. With none, as for a list, any copy in the place counts |
| The properties that each `ctx.state` changes | A third value is excused only by a call that can have written it. One that reads it, or counts something else, is no excuse |
| Whether a `ctx.state` can drop or replace an object | After such a call only the earlier, narrower rule applies, since the handler may have taken its copy out |

A handler that is judged by the wider rule would lose the same change if no other event came, unless it looks first. So the rule parks few handlers that did not park before.

A model writing an application then lost a change in two more ways. If another event had moved the copy, nothing was found. It is now looked for, by its `id` or its whole value, in the fields into which some code puts an object that it has not just made (`runtime/moved.ts`).
And any item that equalled the changed object counted as its copy. An object within an item is now known by that item's fixed fields, and a twin excuses nothing if the handler has only read since.

**Not caught.** A copy with no `id` that has been both moved and changed, or moved to another key of a Store. Objects after a handler's first 2,000. A third value, if the handler has since run code that can write it.
Such a copy has the same bytes as another object that was always there, and only one of the two loses a change.
We built the rule that needs no identity: park unless some copy equals the handler's object. It parked 8 of the 18 sound handlers in the tests, among them each that takes its object out first. So it was dropped.

**Test.** `tests/typescript/exact.test.ts`: the cases "that has changed" and "that has grown", and "a change to an object with no id". `KnownBugStoredObject.ThatWasMovedAndChangedLosesNoChangeInSilence` shows what is left.
