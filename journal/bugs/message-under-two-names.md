# A `Cancelled` was emitted as `Paid`

**Found by** a model testing TypeScript, with `type Cancelled = Paid` and with `Readonly<Paid>`.

**Cause.** To TypeScript an alias is the same type, and a message goes by its type's name.

**Fix.** The build refuses to send a message under an alias if the program also uses another name for it (`compiler/synonyms.ts`). An alias that is the only name in use is harmless, and still builds. So does one that picks from a union. The first version refused both in `emit`, as a model testing it found.
Giving the alias a message of its own would have renamed, at a rebuild, records that clients already read.

**Test.** `tests/typescript/build.test.ts`: the three programs with `type Stop`. `sound.test.ts` has the harmless aliases.
