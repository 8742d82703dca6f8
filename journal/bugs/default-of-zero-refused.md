# `stock.get(id) ?? 0` did not build

**Found by** a model testing TypeScript. As the result of `ctx.state` it was refused: "two of its union's types look alike".

**Cause.** Its type is `Int | 0`. TypeScript folds a literal into `number`, but not into a branded number.

**Fix.** `compiler/unions.ts` leaves out a literal that another member of its union can hold. A member of an enum is kept, so that such a union is still refused.

**Test.** `a Record's keys, a class's name and a default of 0 are as in Node`, in `tests/typescript/node.test.ts`. **Cost.** None.
