# A caught error changed its meaning in a deploy

**Found by** a model writing an application. A handler caught an error from `ctx.state`, and waited. After a deploy its reason `InDebt` was `Fraud`, or its 1.5 euros were 150.

**Cause.** The checks of enumerators and hooks looked only at results.

**Fix.** What was thrown counts as a result for a hook. It has no type, so the journal keeps the enumerators of the state, and of each enum that the function names.

**Tests.** `tests/typescript/constants.test.ts`: "an enumerator that was thrown". `pasts.test.ts`: "a hook converts what a handler has caught".
