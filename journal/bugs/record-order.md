# A Record's keys came back in an order that nobody had written

**Found by** a model testing TypeScript. A loop over a field of type `Record<"fees" | "interest" | "principal", Int>` paid the principal first, because an unrelated type had named "principal" earlier.

**Cause.** Such a type is a struct, and TypeScript lists its fields as it first met those strings anywhere in the program.

**Fix.** `compiler/key_order.ts` finds the order that the author wrote: that of the program's objects of the type if they agree, or else that of the union. The engine makes the object in that order.
The stored order stays, since a change would give unchanged source another schema, and make waiting handlers' journals stray.

**What failed.** The first version took the order of any object with those keys, also for `Readonly<Debt>`. A model testing it reordered a debt by adding a table of labels.

**Still open.** Two objects of one type that were written in different orders come back in one, as those of an interface do. To keep each object's own order, a struct would need another stored form than C++'s.

**Cost.** After a rebuild such a loop runs in the written order. A waiting handler's own copies keep their order. But one that steps through the stored object by position, across that deploy, can meet a key twice. Nothing refuses that, and the changelog names it.

**Test.** `a Record's keys, a class's name and a default of 0 are as in Node`, in `tests/typescript/node.test.ts`.
