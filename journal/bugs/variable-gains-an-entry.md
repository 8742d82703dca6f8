# A deploy added an entry to a variable that a waiting handler had summed

**Found by** a model writing an application. A deploy added a levy to a local `Record` or `Map`, or made a discount `undefined`. A handler had reserved 100, and released 150.

**Cause.** Digests were compared only in the paths that both had. That is meant for a message's fields.

**Fix.** The size of a `Map` or a `Set` counts. So does a field that comes or goes, if the function names it or may list an object's fields.
Counting every field would refuse the usual deploy that adds one to an object which the function only stores.

**Test.** `tests/typescript/constants.test.ts`: the entries of a `Record` and of a `Map`, and "whether a field is defined".
