# A Disconnect arrived as a Connect

**Found by** a model testing TypeScript. `ctx.send(to, owes ? disconnect : connect)` always sent a `Connect`, and a handler that returned a `Declined`
in one place and an `Approved` in another always replied `Approved`.

**Cause.** A message goes by the name of its inferred type. TypeScript's types are structural, and it reduces a union to the member that the others fit.

**Options.** Looking at the branches of the argument misses a union that a helper, an array or a variable has already reduced. Demanding a written type
wherever some other message has the same fields would refuse the manual's own `ctx.emit(silence)`, since every message has the fields of an empty one.
A check at run time cannot tell two messages that have the same fields.

**Fix.** `compiler/lookalikes.ts` finds each place in the program where two named types meet with no written type: a choice, an array, a function's results,
an assignment, a default, or an argument of a generic function, also within objects and collections. If a message's type has met another in this way, its
call must have a type argument, or get its value straight from something that is declared as that message. The first version took a type parameter for a
primitive, and passed `pick(on, off)`.
A second model found two holes. A variable declared as `Connect | Disconnect` is narrowed to the inferred type of its value, so a written union with a lookalike proves nothing.
And `{ ...disconnect, why }` has no name. Such an object now counts as another message if it is a copy of one, at any remove, or adds a field.

**Cost.** A program that mixes two such types, and elsewhere sends one with an inferred type, must now write that type.

**Test.** `tests/typescript/build.test.ts`: 33 ways to lose the name, and a program that has lookalikes and builds.
