# A date's offset was read as its time

**Found by** a model testing TypeScript. `new Date("2027-01-14 23:15:00-05:00")`, as Python and PostgreSQL write a time, gave 05:00 on the 14th. Node gives 04:15 on the 15th.

**Cause.** With a space in place of the `T`, QuickJS uses its loose parser. That skipped the `-` as a separator, and let a second time replace the first.

**Fix.** `quickjs.patch` takes a `-` straight after a time as a sign, and makes a text with two times no date. A module needs a rebuild.

**Test.** `tests/typescript/node.test.ts` compares 330 spellings of day, time and zone with Node. The seeded comparison had one text with a space, and it had no offset.

**Cost.** None.
