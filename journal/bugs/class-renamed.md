# The bundler renamed a class

**Found by** a model testing TypeScript. Two files each had a class `Declined` that set `this.name = this.constructor.name`, and a client was told of a `Declined2`.

**Cause.** esbuild puts all files into one scope, and renames what collides there, also with Tandem's own runtime.

**Fix.** Its option `keepNames`. A module needs a rebuild.

**Cost.** One more call wherever a named function or class is made. It was not timed.

**Test.** `a Record's keys, a class's name and a default of 0 are as in Node`, in `tests/typescript/node.test.ts`.
