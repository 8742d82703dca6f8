# `recover` started a shard empty though a box that was not named had all of it

**Found by** a model testing the operator's tools.

**How it showed.** One member was switched off, and seconds later the other three were destroyed. The status waited only for those three. After `recover` the shard was empty, and the fourth box's copy was wiped when it returned.

**Cause.** The fourth had left the line-up, and a recovery asked only the line-ups.

**Fix.** While no member with a copy is left, the shard also waits for its former members, and the status names them. The operator starts them, or names them too.

**Test.** `Recovering.WaitsForAFormerMemberThatHasTheLastCopy`.

The finder's check waited for a healthy cluster before it started the fourth box. That asks the wrong thing: a shard cannot both serve without its only copy and keep it.
