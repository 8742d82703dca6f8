# A stored object lost its getters and its class

**Found by** a model writing an application in TypeScript. A cart's `get total()` stayed 0. A `Refund` stopped being an `instanceof Refund`. A field declared with `accessor` was never saved.

**Cause.** Only the declared type was checked, and an interface takes any object that has its fields.

**Fix.** Saving the state refuses an accessor, and an object of a class that the program can tell from data (`compiler/behaviour.ts`): by `instanceof`, by a getter for a stored field, or by a method that overrides a collection's.
Refusing every class would have parked programs that use one only as a constructor. The build refuses `accessor`, and loading refuses any `#private` field of a process.

The first version parked sound programs, as a model testing it found: it took any `instanceof`, and a getter that was named like any type's field.
Now the tested value must have an interface that the class fits, and the getter must belong to a stored type that has the class's other fields.
For a type guard, whose parameter is `unknown`, its arguments count.

**Cost.** One more call into the engine for each object that an event saves.

**Test.** `tests/typescript/build.test.ts`: the programs with `twice`, `Mails`, `Back` and `Base`. `accessor` needs a later TypeScript than the tests use, and was tried with 5.9. `sound.test.ts` has the two sound programs.
