# A payment that was taken looked declined

**Found by** a model testing TypeScript, as a lead. If a service answered 200 with a body that did not fit, the ask failed with the kind `refused`.

**Cause.** Both come as an `Undelivered`, and only its text tells them apart.

**Fix.** The kind is `unexpected` if the reason begins with "the service succeeded", as the manual says that it does.

**Test.** `tests/typescript/exact.test.ts`, "a service that has succeeded has not refused".
