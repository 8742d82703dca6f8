# Open: a sent message's number that becomes a union parks receivers

**Found by** a model testing the fixes to deploys.

**How it showed.** A deploy turned an `Int` into `1 | 2` while handlers still sent 3. It passed, and their receivers parked.

**Cause.** A module of 0.6.0 does not tell a number's choices, so `compare_choices` cannot tell a plain number from an unchanged union.

**Fix.** None yet. Refusing both would stop the unchanged source of a module of 0.6.0. A description needs a remark that says that it tells all its choices.

**Test.** `KnownBugPrecautions.ANumberThatMayBeSentDoesNotBecomeAUnion`.
