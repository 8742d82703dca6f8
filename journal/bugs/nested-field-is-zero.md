# A field that was added within a field began as zero

**Found by** a model writing an application. A deploy added `monthly: 3000` to `limits = { daily: 100 }`. Running processes got a limit of 0, and refused every purchase.

**Cause.** The module described the initial values of the class's own fields alone.

**Fix.** It describes those of a struct within them too, if nothing else that is stored or sent has that struct. A description has one default for each field of a type, so for a shared one the class's value would also fill clients' inputs and other fields.

**Test.** `tests/typescript/deploys.test.ts`: "a field that is added within a field".
