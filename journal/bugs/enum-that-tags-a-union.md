# A deploy could renumber the enum that tags a union

**Found by** a model reading the compiler.

**Cause.** Objects with no name of their own are named after their tag's value, here "0" and "1". A deploy matches alternatives by those names, but converts the tag by its member's name. A message in flight then fitted no alternative.

**Fix.** The union is remarked as [holding those members by number](enum-keys.md), so the deploy is refused. Adding a member at the end is still accepted.

**Test.** `tests/typescript/deploys.test.ts`: "a deploy cannot move the members that name a union's alternatives".
