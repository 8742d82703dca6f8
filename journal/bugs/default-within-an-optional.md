# A field added within an optional one started as zero

**Found by** a model writing an application in TypeScript. `monthly: 3000` was added to `limits: Limits | null`.

**Cause.** The search for initialisers' values stopped at an optional.

**Fix.** It looks inside one that has a value.

**Test.** `tests/typescript/deploys.test.ts`: "a field that is added within an optional one".
