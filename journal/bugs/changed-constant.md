# A deploy changed a constant that a waiting handler had used

**Found by** two models testing [the fix for a changed past](changed-past.md). A handler held a deposit of 100, and after a deploy gave back 900.
The deposit came from a call, a condition, a JSON file, a default export or a `Map` that the top level filled. Or it reached `ctx.state` through a wrapper or a parameter.

**Cause.** The compiler hashed the text that it could follow from the function, and the engine's digest stopped at whatever the module had made as it loaded.

**What failed.** The first fix followed more text. The next tester found four more ways for a value to arise.

**Fix.** Values count as well as text.

| A value that reaches the function as | Is hashed |
|---|---|
| A module's variable | Whole, once the module has loaded. Of `prices.fee` only that property counts |
| A handler's variable | By its nearest parts, now also if the module made it |
| Something that a callback uses | As in the first row. The compiler puts a number into each function that can be passed as a value, and the engine's hash of code takes that function's hash for it |
| The argument of a factory that the top level has called | As a part of the function that the factory made |

Hashing every callback that a wrapper is ever given would refuse changes after the `await`. Following every function's variables in the engine would take all of `prices`, and the insides of packages.

A model testing this fix found nine more ways, through static fields, `import * as`, factories, base classes and methods behind a property. Those are now followed.
It also found that the size of a `scratch` cache had come to count, which blocked every deploy. No digest looks at a cache now.

Eight more ways were then tried and found open: four through classes, and four through packages.
A `new` of a value now leads to every class that fits its type, and a construction includes the methods that the language calls by itself, such as `valueOf`.
A package's function, or an object of its class, counts by a hash of all that package's code and of what it imports (`compiler/packages.ts`). A hash of the one file would miss lodash's `sortBy`, which a factory in another file makes.
So upgrading a package waits until no handler has it in a `ctx.state` of its past. Other packages may change at any time.

A model writing an application found five more: a generic base class, a method of a union, `it[name]()`, an unpacked getter and `Enum[name]`. Every way to name a member now goes through one function.
Its leads added a subclass's static field, and an enumerator's number where it is used in arithmetic. The first search for classes crashed the compiler on a mixin, whose type has no symbol.

A model testing that found it too eager. `p[key] = value` pinned every handler of the class, and a generic class's method pinned all of its name. Now an unknown key leads to methods only in a call, and a class must have the generic one's members. Comments in the program's JavaScript files no longer count.
It also found two more ways into a package: a function that is a namespace too, and an inherited method.

**Cost.** Loading a module hashes those variables once. A marked function reads one more property in each call.

**Tests.** `tests/typescript/constants.test.ts`, the deploys in `sound.test.ts`, and in `pasts.test.ts` "changes how a constant that was used is computed".
