# `upgrade` was accepted while a drained box had the old program

**Found by** a model testing the operator's procedures. That box's host then exited.

**Cause.** Only boxes that count towards majorities were surveyed.

**Fix.** Every box that has run and is not removed holds it up.

**Test.** `DrainedBox.HoldsUpAnUpgradeWhileItHasTheOldProgram`.
