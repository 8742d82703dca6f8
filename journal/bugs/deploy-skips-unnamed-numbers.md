# A deploy passed though it could not read most states

**Found by** a model testing the runtime.

**How it showed.** A deploy added `none = 0` to an enum whose names began at 1. `--check` and the deploy exited 0. Then 200 of 300 processes parked, since `Cause last_trip{}` held 0, and a rollback was refused.

**Cause.** The comparison of two types tried only an enum's named numbers, and called the conversion certain. So the check tried one state in each slice, and none that changed afterwards.

**Fix.** `unwritten_differences` finds the values that a type allows without naming them: other numbers, defaults and a string's choices. Every state with a changed enum is now tried, in the check and after each event until the switch.
That changes a replay's steps, so it needs protocol 10. Until then the gateway refuses a deploy in which a default would change its meaning. It always refuses that in a message that handlers send.

**Cost.** A deploy that changes an enum converts each such state twice, as one with a hook does.

**Test.** `ChangedState.EveryStateIsTriedIfAnEnumInItHasChanged`, `.AnEnumTakesNoUnnamedNumberAfterTheCheck`, `Precautions.TheDefaultOfAnEnumCountsAsAValueThatMayBeSent` and `.SuchADefaultInAStateWaitsForTheUpgrade`.
