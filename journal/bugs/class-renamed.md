# The bundler renamed a class

**Found by** a model testing TypeScript. Two files each had a class `Declined` that set `this.name = this.constructor.name`, and a client was told of a `Declined2`.

**Cause.** esbuild puts all files into one scope, and renames what collides there, also with Tandem's own runtime.

**Fix.** The build sets each class's name again, just after its declaration. A module needs a rebuild. Functions, and the classes of packages, can still be renamed.

**What failed.** esbuild's `keepNames` also names each closure as it is made. A model testing that fix found that an event which had fitted 180,000 rows then fitted 60,000, and parked. A static block failed too, since esbuild 0.17 moves it out of its class.

**Test.** `a Record's keys, a class's name and a default of 0 are as in Node`, in `tests/typescript/node.test.ts`.
