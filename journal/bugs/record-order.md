# Open: a Record's keys came back in an order that nobody had written

**Found by** a model testing TypeScript. A loop over a field of type `Record<"fees" | "interest" | "principal", Int>` paid the principal first, because an unrelated type had named "principal" earlier.

**Cause.** Such a type is a struct, and TypeScript lists its fields as it first met those strings anywhere in the program.

**Fix.** `compiler/key_order.ts` finds the order that the author wrote: that of the program's objects of the type if they agree, or else that of the union. The engine makes the object in that order.
The stored order stays, since a change would give unchanged source another schema, and make waiting handlers' journals stray.

**What failed.** The first version took the order of any object with those keys, also for `Readonly<Debt>`. A model testing it reordered a debt by adding a table of labels.

**Each object's own order.** That left two objects of one type in one order, and a `Partial<Record<Kind, Int>>` in its type's order instead of that of its additions.
The process now keeps such orders beside the structs, in a Store named `keyOrders` (`key_orders.hpp`). Only a class that needs it gets one: the program must be able to tell the order (`compiler/enumerations.ts`), and the objects must be able to differ.

| Not chosen | Why |
|---|---|
| Storing such a type as a map, or adding a hidden field to the struct | Clients' JSON, messages' fingerprints and the match with C++ would all change |
| Failing a write whose order differs | A loop that only sums the values is sound, and its process would park |

A rebuild adds the field to such a class, so going back to the earlier module needs `--drop`. An object out of its type's order costs four bytes, and such an entry of a Store costs a second entry.
Objects that an earlier module stored keep the order that they had. A message has no room for an order, and arrives in its type's.

**What that broke.** A model testing it found two wrong results. The parts of a tuple shared one path, on which the reader counted more objects than the writer, so a row got another's order. Each part now has its own path.
And a stored object's JSON no longer equalled that of its echo in a message, or of an equal one that 0.6.0 had stored. A type whose JSON is compared, other than with a constant's, therefore keeps its type's order, as in 0.6.0.
The search for such types also hung the build on a generic type that branches without end. It now opens at most 200 of one family.

The next model to test it compared such texts by way of a helper and of a `Set`, and got wrong answers that 0.6.0 did not give. The compiler cannot follow a text, so `JSON.stringify` alone now keeps no order for a type that also comes in a message or a reply.
At first any message with the same field names had that effect, and a model testing it booked a slot twice. We then required that the program spell the message's own type as JSON. If it does, all types with those names still lose their order.
That was too narrow. The next model compared a stored `Slot` with a message's `Wish`, a `Readonly<Slot>` and a `...rest`, by way of `map(key)`, and found a taken slot free. 0.6.0 had been right.
Now a type also loses its order if any message, or the rest of one, has its fields in the same order. Only then can the type's order make the two texts equal. The slot that was booked twice came with its fields in another order, and stays right.
With the same order it is booked twice again, as in 0.6.0, and so a checksum of such an object fails. The compiler cannot tell those programs from the ones above, and we chose the answers that 0.6.0 gives.

**Still open.** Such a type's JSON has the type's order, as in 0.6.0, even if the message never becomes a text.
A stored object keeps its own order if its type has an optional field that the message's lacks, and their texts can then differ. In 0.6.0 they agreed. Matching types by their shared fields would cost more types their order, and was not tried.
The type's order also applies if the keys are listed only through a type parameter, if the object came as another type with the same fields, or after a deploy has made a Map into a Store or added the field.
A deploy that reorders a type's fields reorders the objects that had the type's order, since nothing is noted for those.
`Object.values` and the like give a stored object's own order, and its echo's in the type's order. In 0.6.0 the two agreed. A message has no room for an order, and no fix was tried. `KnownBugKeyOrder.*` shows six of these cases.
Two such texts still differ if they are compared by way of a helper or a hash, and the program also lists that type's keys, gives it to a package or compares its JSON with a constant's.

**Cost.** After a rebuild such a loop runs in the written order. A waiting handler's own copies keep their order. But one that steps through the stored object by position, across that deploy, can meet a key twice. Nothing refuses that, and the changelog names it.

**Test.** `a Record's keys, a class's name and a default of 0 are as in Node`, in `tests/typescript/node.test.ts`, all of `orders.test.ts`, and the tuple, the two echoes, "has the same fields", "of another type" and "the rest of a message" in `sound.test.ts`.

Since 0.7.0 [objects have a real identity](../shared-objects.md), and the checks that this page describes are gone.
