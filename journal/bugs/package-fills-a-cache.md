# Open: a package that fills a cache parks its process

**Found by** a model listing the limits that the manual admits. zod does so, until the program names it with `scratchPackage`.

**Cause.** Every event begins with the engine as it was after loading, and [a write that would be forgotten is an error](../typescript-forgetting.md). A cache may be forgotten, and a counter such as lodash's `uniqueId` may not.

**Tried.** We built "forget whatever a package writes", and ran it with the real packages. zod, semver and lodash's `get` then worked undeclared. But lodash's `uniqueId` gave "1" in every event, in silence, and two of the tests of faults failed.

**Why no rule can work.** Take one package that keeps `seen[text] ||= upper(text)` as a cache, and another that has the same line and also exports `count()` of what it has seen. An event that calls either does the very same writes.
The first may forget them and the second may not, and only a later event shows which. A list of known packages would hold only for the releases that were read. Parking loses nothing, and its message names the line to add.

A relative is fixed: importing lodash's `sortBy` failed the build, because it reads the clock as it loads. That read only decides whether lodash goes on naming its functions, and the bundler now replaces it (`build.test.ts`, "takes lodash").

**Test.** `KnownBugPackage.ThatFillsACacheWorksUndeclared`.
