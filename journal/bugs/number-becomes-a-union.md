# A sent message's number that became a union parked receivers

**Found by** a model testing the fixes to deploys.

**How it showed.** A deploy turned an `Int` into `1 | 2` while handlers still sent 3. It passed, and their receivers parked.

**Cause.** A module of 0.6.0 does not tell a number's choices, so `compare_choices` cannot tell a plain number from an unchanged union.

**Fix.** A description now has a remark that it tells all its choices, and such a deploy is refused. So is one over a module that vets nothing, since a union is always vetted.
Refusing it always would stop the unchanged source of a module of 0.6.0. Over such a module it still passes, so deploy the unchanged source first.

**Test.** `Precautions.ANumberThatMayBeSentDoesNotBecomeAUnion`.
