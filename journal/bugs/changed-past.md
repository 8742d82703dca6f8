# A deploy changed what a waiting handler had done

**Found by** a model testing TypeScript. Swapping two `ctx.state` calls credited a refund twice, or cut off an account in credit. A changed body made the bank take 100 and the account get 1,000.

**Cause.** A journal said that a call was made, to whom and with which type, but not with what. Every `ctx.state` was just "state".

**Fix.** Each call has a digest, with a hash for each field. A rehearsal compares the fields that both versions have, so a message may gain one. An enumerator counts by name.
For `ctx.state` the digest has three parts, because each alone misses something:

| Part | Catches |
|---|---|
| The compiler's hash of the function's syntax, and of the functions, methods and constants that it leads to | Another function, or a changed helper |
| The nearest 64 parts of the handler's variables that it uses | The same function with another amount |
| The engine's hash of the code of each function among those | A wrapper such as `update(ctx, change)`, which is one function for all its callers |

A call of a method leads to all the program's methods that may implement it. A hash of the function's text would change when the bundler renames a variable. Whole bodies in the journal would be parsed at every resume. The syntax has the same hash
with TypeScript 4.8 and 5.9. A journal of 0.6.0 has no digests and is judged as before, and a module of 0.6.0 passes over them.

A model testing this renamed a variable, which made `{ cents }` into `{ cents: amount }`, and its deploy was refused. Both forms now have one hash.
The next changed the default in `({ fee = 5 } = terms)`, and its deploy was accepted: a handler added 5 and took back 7. The hash had left out such a default, and now has it.
A third changed the constant in `const { [band]: fee } = p.rates`. The hash had only the key's text, and now follows a computed key as it does any expression.
The same mistake hid a getter that a pattern takes by a quoted key, or in an assignment, as in `({ fee } = terms)`. Those are followed too.

**Cost.** A deploy that changes a helper, or a sleep's length, now waits until no handler has that in its past. Each call of an async handler encodes its body twice, which halves the largest that an event can send. It adds six bytes a field to its journal.

**Test.** `tests/typescript/pasts.test.ts`, which also pins the hashes, and "rename a variable", "a default in an assignment's pattern" and "in a pattern" in `sound.test.ts`.
