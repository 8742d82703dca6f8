# A deploy moved the values of a Record to other members of its enum

**Found by** a model testing TypeScript. With a new first member in `enum Band`, day 100 and night 7 became day 7 and night 0. `Band | -1` changed its meaning too.

**Cause.** `Record<Band, Int>` is stored as a struct with the fields "0" and "1", and the union as a plain integer. Neither said which members it meant.

**Options.** Naming the fields after the members would make the next rebuild drop the saved ones. Describing the union as an enum would change clients' JSON and
the fingerprints of waiting messages.

**Fix.** The module has a remark for each member that a type knows only by number, and `check_numbered_members` refuses a deploy that moves one. It also covers unions
of two enums, computed keys, and enums such as `1 << 2`, which TypeScript 4.8 gives as plain numbers. A running module of 0.6.0 has no remarks, so its enum of the same
name stands in, if any field has that type. Boxes of 0.6.0 pass over the remark.

Two later testers found gaps. Emitted records were not compared, and now every message is. And if no field of a module of 0.6.0 has the enum's type, nothing stood in. Such a deploy is now refused if the record's keys change.

**Not caught.** Over such a module, members that only swap their numbers, or move within a union. Its description has just the numbers, so that deploy looks like one of unchanged source.
`enum Band { day, night }` and `enum Band { night, day }` give one description there. A deploy of the second must pass over the second, and be refused over the first. `KnownBugOldEnum.CannotSwapTheKeysOfARecord` shows it.

**Test.** `tests/typescript/deploys.test.ts`, "a deploy cannot move members that are stored by number" and "cannot move the keys of a record that is emitted".
