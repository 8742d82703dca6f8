# Plain expressions gave other values than in Node

**Found by** a model testing TypeScript. `-1n < -750` was true, and `BigInt.asUintN(32, 3000000000n)` was negative.

**Cause.** Both are mistakes of QuickJS 2025-04-26. No test compared more than a few values with Node.

**Fix.** `engine/quickjs.patch`. A new test fills 160 templates with seeded values, and runs them in both. With 25 seeds, 400,000 expressions, it found two more, which the patch also cures:
a string that was spread into an object gave it nothing, and `JSON.parse` took `1.`, `-01` and escapes such as `\x41`.
The engine has no `Intl`, so the build now refuses a locale or options for `localeCompare` and the `toLocale` methods, which it ignored. A call that the build cannot see, as in a package, throws.

**Cost.** A hash that a program has computed with `asUintN`, and stored, changes with the rebuild.

**Test.** `tests/typescript/node.test.ts`, and the locales in `build.test.ts` and `faults.test.ts`.
