# A hook could not hand over a Store of an unnamed type

**Found by** a model writing an application. `this.days = old.days` was refused for the manual's `Store<Int, { cents: Int }>`.

**Cause.** The two types were compared by their numbers, and each spelling of an object's type has its own.

**Fix.** They are compared by their shapes.

**Test.** `tests/typescript/deploys.test.ts`: "a hook can hand over a Store".
