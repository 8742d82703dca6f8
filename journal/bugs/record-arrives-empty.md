# A `Record<Int, T>` arrived as `{}`

**Found by** a model writing an application in TypeScript. So did one keyed by a branded string or a template.

**Cause.** Only the index signatures for `string` and `number` were looked for, so the type passed for a struct with no fields.

**Fix.** The build refuses any index signature but that for `string`.

**Test.** `tests/typescript/build.test.ts`: the two programs with such a `Record`.
