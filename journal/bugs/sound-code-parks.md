# Three sound pieces of TypeScript parked their process

**Found by** a model testing TypeScript. A `#private` method, a field that was deleted and set again, and an exception from `ctx.state` that the handler caught.

**Cause.** An event makes the process's object without its constructor, which is what admits it to `#private` methods, and closes it to new properties. A replay skips
the function of `ctx.state`, and so could not throw its error.

**Fix.** The object gets the brands of the one that the constructor made. It stays open if the program has a `delete`, and an undeclared field is then refused when it is saved.
The journal keeps what was thrown: data, or an error's class and fields. The first run throws that copy too, so that all runs agree. What cannot be made again still parks.
Refusing these at the build was the other way, but the manual's own example has a `ctx.state` inside a `try`.

**Cost.** A handler that catches everything now goes on after a mistake inside `ctx.state`, with what the function had done so far, as in JavaScript.

**Test.** `tests/typescript/node.test.ts`, whose class has the first two, and `exact.test.ts`, "a handler catches what ctx.state throws". A case of `faults.test.ts` expected the
third to park. It now has an error that nothing catches, and one that cannot be made again.
