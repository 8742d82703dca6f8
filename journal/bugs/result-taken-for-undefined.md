# A result of `ctx.state` was thrown away

**Found by** a model writing an application in TypeScript. A price of 700 came out as 1,000. An invalid date became 1970 after a wait.

**Cause.** TypeScript infers `undefined` for a variable that only a callback assigns, and the compiler took that for no result. A journal is JSON, which has no NaN.

**Fix.** Such a result is kept with no type, unless it is undefined, so earlier journals still fit. A date's time is packed as any number is.

**Test.** `tests/typescript/exact.test.ts`: "a result that TypeScript takes for undefined".
